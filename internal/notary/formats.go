package notary

import (
	"errors"
	"log/slog"
	"sync"

	"example.com/relay/protocol/wire"
)

func init() {
	wire.Stored[Entry]("notary log entry", 1)
	wire.Stored[count]("notary checkpoint", 1)
	wire.Stored[observationRow]("notary observation", 1)
	wire.Stored[signedFounding]("notary founding", 1)
}

var warnOfVersion sync.Once

// decodeEntry does not stop at an entry that is too new, or one faulty member could stop all the others.
func decodeEntry(data []byte, e *Entry) bool {
	err := wire.Decode(data, e)
	if errors.Is(err, wire.ErrTooNew) {
		warnOfVersion.Do(func() { slog.Warn("skipping entries in a committee's log: unless a member is faulty, " + err.Error()) })
	}
	return err == nil
}
