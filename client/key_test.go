package client

import (
	"strings"
	"testing"
	"time"

	"example.com/relay/protocol"
)

func TestOnlyAUUIDv7HasATime(t *testing.T) {
	const example = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f" // RFC 9562, A.6.
	at := time.Date(2022, 2, 22, 19, 22, 22, 0, time.UTC)
	if key := KeyAt(at, [10]byte{0xfc, 0xc3, 0xd8, 0xc4, 0xdc, 0x0c, 0x0c, 0x07, 0x39, 0x8f}); key != example {
		t.Errorf("made %s", key)
	}
	if got := protocol.SlotOf("1", example).Time; got != protocol.InstantOf(at) {
		t.Errorf("its time is %v", got.Time())
	}
	for _, key := range []string{"7", strings.ToUpper(example), example + "\n", "0" + example, strings.Replace(example, "-7c", "-4c", 1), strings.Replace(example, "-98", "-c8", 1)} {
		if got := protocol.SlotOf("1", key).Time; got != 0 {
			t.Errorf("%q has the time %d", key, got)
		}
	}
}
