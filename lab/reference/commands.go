package main

import (
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/relay/internal/cli"
)

// sharedBy is how many commands must have the very same flag for it to be explained only once.
const sharedBy = 8

func commands(p *page) {
	os.Unsetenv("RELAY_NET") // It is a flag's default.
	root := cli.Commands()
	root.Use = "relay"

	p.block("# Commands")
	p.block("`relay COMMAND --help` prints the same. A flag that would have no effect where it stands is refused. Times are shown in UTC, as in `2027-01-04T09:30:00Z`, which is how `--from` and `--until` take them.")
	p.block("The exit status is 1 for a refusal, a refund or a failure, and 2 for a mistake in usage. It is 3 if another process has taken a wallet's place, and 4 if a payment was made but its receipt could not then be saved.\n" +
		"With `--json`, an error is `{\"error\": {\"code\", \"message\"}}`, with one of [the refusals](refusals.md) or `failed` as its code. If money may have moved, the code is `unavailable`, or one such as `too_old` if no repeat would find out, and a `key` beside the error says what to repeat the command with.")

	p.block("## Flags that many commands have")
	p.table("Flag", "Meaning")
	uses, shared := map[flag]int{}, map[string]flag{}
	for _, cmd := range below(root) {
		for _, f := range flagsOf(cmd) {
			if uses[f]++; uses[f] == sharedBy && shared[f.name] == (flag{}) {
				shared[f.name] = f
				p.row(f.name, f.meaning)
			}
		}
	}
	for _, group := range root.Groups() {
		p.block("## %s", strings.TrimSuffix(group.Title, ":"))
		for _, top := range root.Commands() {
			if top.GroupID == group.ID && !top.Hidden {
				for _, cmd := range append([]*cobra.Command{top}, below(top)...) {
					command(p, cmd, shared)
				}
			}
		}
	}
	p.block("## Other commands")
	for _, top := range root.Commands() {
		if top.GroupID == "" && !top.Hidden {
			p.block("`%s`: %s.", top.CommandPath(), top.Short)
		}
	}
}

func command(p *page, cmd *cobra.Command, shared map[string]flag) {
	p.block("### %s", cmd.CommandPath())
	if !cmd.HasSubCommands() || strings.Contains(cmd.Use, " ") {
		p.block("    %s", strings.TrimSuffix(cmd.UseLine(), " [flags]"))
	}
	if cmd.Long == "" {
		p.block("%s.", cmd.Short)
	}
	if help := strings.Trim(cmd.Long+"\n\n"+cmd.Example, "\n"); help != "" {
		p.block("```text\n%s\n```", help)
	}
	var common []string
	own := 0
	for _, f := range flagsOf(cmd) {
		if shared[f.name] == f {
			common = append(common, f.name)
			continue
		}
		if own++; own == 1 {
			p.table("Flag", "Meaning")
		}
		p.row(f.name, f.meaning)
	}
	if len(common) > 0 {
		p.block("It has [the common flags](#flags-that-many-commands-have) %s.", strings.Join(common, ", "))
	}
}

func below(parent *cobra.Command) (all []*cobra.Command) {
	for _, cmd := range parent.Commands() {
		if !cmd.Hidden {
			all = append(append(all, cmd), below(cmd)...)
		}
	}
	return all
}

type flag struct{ name, meaning string }

func flagsOf(cmd *cobra.Command) (flags []flag) {
	add := func(f *pflag.Flag) {
		if f.Hidden {
			return
		}
		value, meaning := pflag.UnquoteUsage(f)
		if !strings.Contains(" false 0 0s [] ", " "+f.DefValue+" ") && f.DefValue != "" {
			meaning += " (default " + code(f.DefValue) + ")"
		}
		flags = append(flags, flag{code(strings.TrimSpace("--" + f.Name + " " + strings.ToUpper(value))), meaning})
	}
	cmd.LocalFlags().VisitAll(add)
	cmd.InheritedFlags().VisitAll(add)
	return flags
}
