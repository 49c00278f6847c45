// Package pattern compiles regular expressions when they are first used. One program runs every node and every
// command, and the commands' expressions would otherwise take a tenth of an idle node's memory.
package pattern

import (
	"regexp"
	"sync"
)

// Lazy returns what gives the compiled expression. That panics if the expression is malformed.
func Lazy(expression string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expression) })
}
