package cli

import (
	"github.com/spf13/cobra"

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
tokens that it names, and never the key. With none, it takes every node in the network's folder.`,
		Example: "  relay console relay-net/nodes/kenya.wallet/node.toml relay-net/nodes/kenya.0/node.toml",
		GroupID: GroupNetwork,
	}
	cmd.Flags().StringVar(&s.console, "listen", consoleAddress, "the `address` to serve it on, in plain HTTP")
	return s.command(cmd, func(paths []string) error {
		if len(paths) == 0 {
			n, err := s.network()
			if err != nil {
				return err
			}
			paths = everyCredential(n)
		}
		err := s.serveConsole(paths, nil)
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
}

func everyCredential(n *local.Network) (paths []string) {
	for _, node := range n.Nodes() {
		paths = append(paths, n.Path(node.Name, local.ConfigFile))
	}
	return paths
}

func (s *session) serveConsole(paths []string, demo console.Demo) error {
	if s.console == "off" {
		return nil
	}
	credentials, err := console.ReadCredentials(paths)
	if err != nil {
		return err
	}
	link, err := console.Start(s.ctx, s.console, credentials, demo)
	if err == nil {
		s.say("%s %s", bold.of("Console:"), link)
	}
	return err
}
