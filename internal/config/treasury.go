package config

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/relay/client"
)

// A Treasury is how a connector reaches its treasury account on one ledger, as a customer of that ledger's wallet.
type Treasury struct {
	TokenFile string `toml:"token_file" comment:"The account's token, from the ledger's provider. It is read at each use."`
	CAFile    string `toml:"ca_file,omitempty" comment:"Certificates to believe of that wallet, beside those that the system's authorities sign."`
	// PlainHTTP saves nothing that was measured. It is off because the token would cross the network in the clear. Turn it on if
	// the network is private. See journal/safe-defaults.md.
	PlainHTTP bool `toml:"plain_http,omitempty" comment:"Allow plain HTTP beyond this machine."`
	// Private gains nothing that could be measured. It is off because the provider chooses its wallet's address, and could name a
	// machine of the connector's own. Turn it on if the two firms share a network. See journal/bugs/7050-a-provider-aims-the-treasury.md.
	Private bool `toml:"private,omitempty" comment:"Call that wallet even at a private or loopback address, though the connector's own is not such."`
}

// defaultCover leaves a working day to move money between banks.
const defaultCover = 8 * time.Hour

// CoverWanted is Cover, or its default.
func (c *ConnectorSettings) CoverWanted() time.Duration {
	return cmp.Or(c.Cover.Duration, defaultCover)
}

// WalletsFile, beside a connector's node.toml, has the client.List of the wallets that it serves. Its desk writes
// that. It is not in the data folder, since a connector that lost its disk would then serve everybody.
const WalletsFile = "wallets.json"

func (n *Node) readWallets() error {
	if n.Connector == nil {
		return nil
	}
	text, err := ReadText(n.Resolve(WalletsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	d := json.NewDecoder(strings.NewReader(string(text)))
	d.DisallowUnknownFields()
	if err := d.Decode(&n.Served); err != nil || d.More() {
		return fmt.Errorf(`%s must be like {"allow": ["kenya/wallet"]} or {"refuse": ["kenya/wallet"]}: %v`, n.Resolve(WalletsFile), err)
	}
	return nil
}

// WriteWallets replaces that file. The node serves by it once it has reloaded.
func (n *Node) WriteWallets(l client.List) error {
	text, _ := json.Marshal(l) // It has only strings.
	return replaceFile(n.Resolve(WalletsFile), append(text, '\n'))
}

// shareTreasury gives a connector's second node the first one's tokens and list.
func (f *File) shareTreasury(folder string, first *Node, share func(name *string, from, to string)) error {
	f.Connector.Treasury = maps.Clone(f.Connector.Treasury)
	for ledger, t := range f.Connector.Treasury {
		if share(&t.TokenFile, t.TokenFile, ledger+".token"); t.CAFile != "" {
			share(&t.CAFile, t.CAFile, ledger+".ca")
		}
		f.Connector.Treasury[ledger] = t
	}
	text, err := ReadText(first.Resolve(WalletsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(folder, WalletsFile), text, 0o644)
}
