package config

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// located names the line of an error in a TOML file, and shows it.
func located(path string, err error) error {
	if at, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := at.Position()
		return fmt.Errorf("%s:%d: %w\n%s", path, line, at, at.String())
	}
	return fmt.Errorf("%s: %w", path, err)
}

// lineOf finds a setting such as connector.pairs.0.fee in a TOML file. If that
// was left out, it finds the nearest section that is there.
func lineOf(text []byte, setting string) int {
	var parser unstable.Parser
	parser.Reset(text)
	line, longest, section, repeats := 1, 0, "", map[string]int{}
	for parser.NextExpression() {
		e, name, offset := parser.Expression(), "", 0
		for key := e.Key(); key.Next(); {
			name, offset = name+string(key.Node().Data)+".", int(key.Node().Raw.Offset)
		}
		switch e.Kind {
		case unstable.KeyValue:
			name = section + name
		case unstable.ArrayTable:
			repeats[name]++
			name = fmt.Sprintf("%s%d.", name, repeats[name]-1)
			fallthrough
		default:
			section = name
		}
		if len(name) > longest && strings.HasPrefix(setting+".", name) {
			line, longest = lineAt(text, offset), len(name)
		}
	}
	return line
}

func lineAt(text []byte, offset int) int {
	return 1 + bytes.Count(text[:min(max(offset, 0), len(text))], []byte("\n"))
}
