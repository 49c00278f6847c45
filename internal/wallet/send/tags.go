package send

import (
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/wallet/customer"
	"example.com/relay/internal/wallet/state"
	"example.com/relay/protocol"
)

// An order must have the same tag whatever has been lost since. So the tags' secret comes from the wallet's first key,
// which its entry remembers for good. It is kept in a row too, in case the entry is made afresh.
const tagSecretRow = "tags' secret"

func tagSecret(c *config.Node, rows state.View) protocol.Hash {
	if row, _ := rows.Get(tagSecretRow); len(row.Value) == len(protocol.Hash{}) {
		return protocol.Hash(row.Value)
	}
	first := config.RowKey(c.Held()[0], c.Self().Identity())
	if len(c.Inherited) > 0 {
		first = c.Inherited[0]
	}
	// An earlier release may have dropped older keys from the entry, and a replacement would not inherit those.
	listed := directory.SigningKeys(c.Self().Firm)
	for _, key := range c.Held() {
		if directory.Full(c.Self().Firm) && key.Public() == listed[0] {
			first = config.RowKey(key, c.Self().Identity())
		}
	}
	return protocol.Digest("tags' secret", &first)
}

// HasTagSecret reports whether that row has been written.
func HasTagSecret(rows state.View) bool {
	_, found := rows.Get(tagSecretRow)
	return found
}

// SaveTagSecret writes that row.
func SaveTagSecret(t *state.Tx, c *config.Node) {
	secret := tagSecret(c, t.View)
	t.Put(tagSecretRow, secret[:])
}

// tagOf keeps the tag of an earlier attempt, since another may follow that before the wallet serves, and has its secret.
func (s *Sender) tagOf(p *payment) uint64 {
	if earlier := customer.TagIn(&p.Nonce); earlier != 0 {
		return earlier
	}
	tag := protocol.Digest("order's tag", &s.tagSecret, &p.slot.Payer, &p.slot.Key)
	return customer.TagIn(&tag)
}
