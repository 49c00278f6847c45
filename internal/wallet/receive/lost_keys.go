package receive

import (
	"example.com/relay/internal/config"
	"example.com/relay/protocol"
)

// A wallet leaves each of its keys in the keyring of its rows, sealed under that key's RowKey. A node that replaces it
// is given those by the firm's identity, and so can read the letters of earlier payments. See journal/lost-letter-keys.md.

// lostKeys has what waits for the keyring to be read.
type lostKeys struct {
	waiting []func()
	tried   int // How many keepsakes there were when we last looked.
}

// withLostKeys calls f once we have all the keys that we can get. That is at once, unless we have replaced another node.
func (r *Receiver) withLostKeys(f func()) {
	if len(r.config.Inherited) == 0 {
		f()
		return
	}
	r.lostKeys.waiting = append(r.lostKeys.waiting, f)
	r.recoverKeys()
}

func (r *Receiver) recoverKeys() {
	found, read := r.rows.Keepsakes()
	if !read {
		return
	}
	if len(found) != r.lostKeys.tried {
		r.lostKeys.tried = len(found)
		var keys []protocol.PrivateKey
		for _, rowKey := range r.config.Inherited {
			// Whoever has the lost file could have left another in its place.
			if key := protocol.KeyFromSeed(found[rowKey]); config.RowKey(key, r.config.Self().Identity()) == rowKey {
				keys = append(keys, key)
			}
		}
		r.letters.Recover(keys)
	}
	waiting := r.lostKeys.waiting
	r.lostKeys.waiting = nil
	for _, f := range waiting {
		f()
	}
}
