package console

import (
	"errors"
	"fmt"
	"strings"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/local"
)

// Credentials are all that a console can use. They hold tokens, and never a key.
type Credentials struct {
	directory  *config.Directory
	admins     map[string][]admin.Client // By member, which may have two nodes.
	machines   map[string]string         // The name of each of two nodes, by its admin URL.
	wallets    map[string]*client.Client // By ledger.
	connectors map[string]*config.ConnectorSettings
	books      map[string]*client.Book // By ledger.
	unserved   []string                // The ledgers whose operators' files have no address for their books.
	scopes     []client.Scope          // Of the wallet's token, if that is a named one.
}

// ReadCredentials takes the tokens that some nodes' configurations name, and
// the directory as the first of those nodes knows it.
func ReadCredentials(paths []string) (Credentials, error) {
	c := Credentials{
		admins: map[string][]admin.Client{}, wallets: map[string]*client.Client{}, connectors: map[string]*config.ConnectorSettings{},
		machines: map[string]string{}, books: map[string]*client.Book{},
	}
	for _, path := range paths {
		if err := c.add(path); err != nil {
			return c, fmt.Errorf("reading the console's credentials from %s: %w", path, err)
		}
	}
	if len(c.admins)+len(c.books) == 0 {
		return c, errors.New("a console needs the node.toml of a replica, a notary, a connector, a wallet, or an operator that serves its book")
	}
	return c, nil
}

// UnservedBooks names the ledgers whose operators' files were read, and whose books the console cannot reach.
func (c *Credentials) UnservedBooks() []string { return c.unserved }

// AddBook gives the console a ledger's book.
func (c *Credentials) AddBook(ledger string, book *client.Book) { c.books[ledger] = book }

// ForToken returns credentials with nothing but one wallet's client, so that the console can do only what that client's token can.
func ForToken(wallet *client.Client, info client.Info) (Credentials, error) {
	c := Credentials{directory: &config.Directory{Format: config.Format}, wallets: map[string]*client.Client{info.Ledger: wallet}, scopes: info.Scopes}
	for _, l := range info.Ledgers {
		c.directory.Ledgers = append(c.directory.Ledgers, config.Ledger{ID: l.ID, Asset: l.Asset, Scale: l.Scale})
	}
	return c, c.directory.Index()
}

func (c *Credentials) add(path string) error {
	n, err := config.ReadSettings(path)
	if err != nil {
		return err
	}
	network, err := n.ReadNetwork()
	if err != nil {
		return err
	}
	if c.directory == nil {
		c.directory = network
	}
	self := network.Member(n.Name) // A token goes only where its own node's directory says.
	if self == nil {
		return fmt.Errorf("the directory does not list %q", n.Name)
	}
	ledger, _, _ := strings.Cut(n.Name, "/")
	operates := network.Ledger(ledger) != nil && network.Ledger(ledger).Operator == n.Name
	serves := operates && n.Admin != nil
	if operates && !serves {
		c.unserved = append(c.unserved, ledger)
	}
	if self.Role == config.Client && !serves {
		return nil // A pattern may take in a standby's file, or that of an operator which serves no book.
	}
	endpoint, err := admin.ClientOf(path)
	if err != nil {
		return err
	} else if serves {
		c.AddBook(ledger, client.NewBook(endpoint.URL, endpoint.Token).AllowPlainHTTP())
		return nil
	}
	c.admins[n.Name], c.connectors[n.Name] = append(c.admins[n.Name], *endpoint), n.Connector
	if self.Standby != "" {
		c.machines[endpoint.URL] = n.Machine()
	}
	if n.Wallet != nil {
		c.wallets[self.Ledger], err = local.ProviderOf(n, self.APIs())
	}
	return err
}

// deskAt may use plain HTTP, since an endpoint is beyond this machine only if its node's file allows that.
func deskAt(endpoint admin.Client) *client.Desk {
	return client.NewDesk(endpoint.URL, endpoint.Token).AllowPlainHTTP()
}
