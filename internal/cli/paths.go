package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/relay/internal/config"
)

// pathArgument matches the words by which a command's usage asks for a file or a folder.
var pathArgument = regexp.MustCompile(`^\[?(FOLDER|BACKUP|FILE|CONFIG|ENTRY|RECEIPT|NETWORK)\b`)

// refuseURLs refuses one wherever the help asks for a file or a folder, so that a new command or flag is covered by its help alone.
func refuseURLs(cmd *cobra.Command, args []string) (err error) {
	words := strings.Fields(cmd.Use)
	for i, arg := range args {
		if word := words[min(i+1, len(words)-1)]; pathArgument.MatchString(word) && !(strings.Contains(word, "|URL") && config.IsStore(arg)) {
			err = errors.Join(err, config.CheckLocal(arg))
		}
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) { // A default may come from the environment.
		if kind, _ := pflag.UnquoteUsage(f); kind != "file" && kind != "folder" {
			return
		}
		if remote := config.CheckLocal(f.Value.String()); remote != nil {
			err = errors.Join(err, fmt.Errorf("--%s: %w", f.Name, remote))
		}
	})
	return err
}
