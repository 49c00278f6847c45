//go:build !linux

package drop

// Possible says whether this system can drop packets.
const Possible = false

func deafen(int, bool)  { panic("only Linux can drop packets") }
func dropped(int) int64 { return 0 }
