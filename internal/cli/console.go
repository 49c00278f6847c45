package cli

import (
	"net"

	"github.com/spf13/cobra"

	"example.com/relay/internal/config"
	"example.com/relay/internal/console"
	"example.com/relay/internal/local"
)

const consoleAddress = "127.0.0.1:0"

func consoleCommand() *cobra.Command {
	var s session
	cmd := &cobra.Command{
		Use: "console [CONFIG...]", Short: "Serve a web console that shows what your credentials allow",
		Long: `Serve a web console that shows what your credentials allow.

Each CONFIG is the node.toml of one of your firm's nodes. The console reads the
tokens that it names, and never the key. With none, it takes every node in the network's folder, and
its operators' books. With --wallet it has only the token in $RELAY_TOKEN, so a read-only one opens a console that can spend nothing.`,
		Example: "  relay console relay-net/nodes/kenya.wallet/node.toml relay-net/nodes/kenya.0/node.toml",
		GroupID: GroupNetwork,
	}
	cmd.Flags().StringVar(&s.console, "listen", consoleAddress, "the `address` to serve it on, in plain HTTP")
	// This saves nothing. It is off because the console's token can move money. Turn it on only if a proxy or a private
	// network protects it. See journal/bugs/3412-a-token-sent-in-the-clear.md.
	cmd.Flags().BoolVar(&s.plainHTTP, "plain-http", false, "allow an address beyond this machine, since a proxy or a private network protects it")
	restrict(cmd, "listen", exposesConsole+", or add --plain-http if a proxy or a private network protects it", func([]string) bool { return s.plainHTTP || private(s.console) })
	restrict(cmd, "plain-http", "goes with a --listen beyond this machine", func([]string) bool { return !private(s.console) || s.walletURL != "" })
	restrict(cmd, "listen", "needs an address, such as 127.0.0.1:8080", func([]string) bool { return s.console != "off" })
	restrict(cmd, "net", "has no use beside a CONFIG", func(paths []string) bool { return len(paths) == 0 })
	cmd.Flags().StringVar(&s.walletURL, "wallet", "", "show only the wallet at this `URL`, with the token in $RELAY_TOKEN")
	restrict(cmd, "wallet", "takes the place of a CONFIG, and of --net", func(paths []string) bool { return len(paths) == 0 && !cmd.Flags().Changed("net") })
	return s.command(cmd, func(paths []string) error {
		credentials, err := s.credentials(paths)
		if err == nil {
			err = s.startConsole(credentials, nil)
		}
		if err == nil {
			s.say("Ctrl-C stops it.")
			<-s.ctx.Done()
		}
		return err
	})
}

// consoleFlag is for a command that runs a network, and a console beside it.
func (s *session) consoleFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.console, "console", consoleAddress, "the `address` of the web console, or off")
	restrict(cmd, "console", exposesConsole+`, or run "relay console"`, func([]string) bool { return private(s.console) })
	for _, flag := range []string{"only", "exit"} {
		restrict(cmd, "console", "has no use beside --"+flag+", which serves none", func([]string) bool { return s.console == "off" || !cmd.Flags().Changed(flag) })
	}
}

const exposesConsole = "would send the console's token across the network in the clear: listen on 127.0.0.1, and reach that by an SSH tunnel"

// private reports whether no other machine can reach an address. Nobody can reach a malformed one.
func private(address string) bool {
	host, _, err := net.SplitHostPort(address)
	return err != nil || config.Loopback(host)
}

func (s *session) credentials(paths []string) (none console.Credentials, _ error) {
	if len(paths) > 0 {
		return console.ReadCredentials(paths)
	}
	if s.walletURL == "" {
		n, err := s.network()
		if err != nil {
			return none, err
		}
		return s.everyCredential(n)
	}
	wallet, err := s.clientOf("")
	if err != nil {
		return none, err
	}
	info, err := s.greet(wallet, s.walletURL)
	if err != nil {
		return none, err
	}
	return console.ForToken(wallet, info)
}

func (s *session) everyCredential(n *local.Network) (console.Credentials, error) {
	var paths []string
	for _, node := range n.Nodes() {
		paths = append(paths, n.Path(node.Name, local.ConfigFile))
	}
	credentials, err := console.ReadCredentials(paths)
	if err != nil {
		return credentials, err
	}
	return credentials, s.lendBooks(n, &credentials)
}

// serveConsole is for a command that runs a network.
func (s *session) serveConsole(n *local.Network, demo console.Demo) error {
	if s.console == "off" {
		return nil
	}
	credentials, err := s.everyCredential(n)
	if err != nil {
		return err
	}
	return s.startConsole(credentials, demo)
}

func (s *session) startConsole(credentials console.Credentials, demo console.Demo) error {
	link, err := console.Start(s.ctx, s.console, credentials, demo)
	if err == nil {
		s.say("%s %s", bold.of("Console:"), link)
		for _, ledger := range credentials.UnservedBooks() {
			s.say("It lacks the book of %s. For that, add an [admin] section to the operator's file, and run: relay book serve", ledger)
		}
	}
	return err
}
