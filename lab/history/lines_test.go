package history

import (
	"testing"

	"example.com/relay/internal/text/jsonout/jsontest"
)

func line[T any](v *T) []byte {
	text, _ := AppendLine(nil, v)
	return text
}

func TestLinesAreAsEncodingJSONWritesThem(t *testing.T) {
	jsontest.Agrees(t, line[Shown])
	jsontest.Agrees(t, line[Escrow])
	jsontest.Agrees(t, line[Exchange])
}
