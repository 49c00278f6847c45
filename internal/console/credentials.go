package console

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
)

// Credentials are all that a console can use. They hold tokens, and never a key.
type Credentials struct {
	directory *config.Directory
	admins    map[string]admin.Client              // By node.
	wallets   map[string]*client.Client            // By ledger.
	prices    map[string]*config.ConnectorSettings // By connector.
}

// ReadCredentials takes the tokens that some nodes' configurations name, and
// the directory that the first does.
func ReadCredentials(paths []string) (Credentials, error) {
	c := Credentials{
		admins: map[string]admin.Client{}, wallets: map[string]*client.Client{}, prices: map[string]*config.ConnectorSettings{},
	}
	for _, path := range paths {
		if err := c.add(path); err != nil {
			return c, fmt.Errorf("reading the console's credentials from %s: %w", path, err)
		}
	}
	return c, nil
}

func (c *Credentials) add(path string) error {
	n := config.Node{Path: path}
	text, err := os.ReadFile(path)
	if err == nil {
		err = toml.Unmarshal(text, &n.File)
	}
	if err == nil && c.directory == nil {
		c.directory, err = config.ReadDirectory(n.Resolve(n.Directory))
	}
	if err != nil {
		return err
	}
	self := c.directory.Member(n.Name)
	if self == nil || self.Role == config.Client {
		return fmt.Errorf("%q is not one of the directory's replicas, notaries, connectors or wallets", n.Name)
	}
	url, token, err := config.ReadAdmin(path)
	c.admins[n.Name], c.prices[n.Name] = admin.Client{URL: url, Token: token}, n.Connector
	if err == nil && n.Wallet != nil {
		token, err = config.ReadToken(n.Resolve(n.Wallet.TokenFile))
		c.wallets[self.Ledger] = client.New(self.API, token)
	}
	return err
}
