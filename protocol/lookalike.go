package protocol

import "strings"

var (
	typedAlike = strings.NewReplacer("_", "-")
	drawnAlike = strings.NewReplacer("I", "1", "l", "1", "O", "0")
)

// Likenesses are the forms that a name shares with those that people mistake for it. The first is for how it
// is typed: in either case, with - or _, and as a number with or without the zeros in front. The second is for how it looks.
func Likenesses(name string) [2]string {
	typed := typedAlike.Replace(strings.ToLower(name))
	if len(name) > 1 && strings.Trim(name, "0123456789") == "" {
		typed = strings.TrimLeft(name[:len(name)-1], "0") + name[len(name)-1:]
	}
	return [2]string{typed, drawnAlike.Replace(name)}
}

// Alike reports whether two names differ, and yet one can be mistaken for the other.
func Alike(a, b string) bool {
	x, y := Likenesses(a), Likenesses(b)
	return a != b && (x[0] == y[0] || x[1] == y[1])
}
