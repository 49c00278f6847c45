package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/relay/internal/admin"
	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

// A reshuffle changes a ledger's entry, and has one of its replicas pass that on.
type reshuffle struct {
	signing
	cmd      *cobra.Command
	firm     string
	endpoint *admin.Client

	voters, spares, followers, removed []string
	sites                              map[string]string
}

func replicasCommand() *cobra.Command {
	var r reshuffle
	var timeout time.Duration
	cmd := &cobra.Command{
		Use: "replicas CONFIG", Short: "List a ledger's replicas, change which of them vote, or remove some",
		Long: `List a ledger's replicas, as the one that CONFIG configures sees them.

With flags it first signs the ledger's next entry, adds that to the replica's
directory, reloads the replica, and waits until the ledger has made the change.
The other nodes hear of it by themselves. If it is cut short, run it again.
A removal also waits until a majority of the voters have the replica's archive.

To add a replica, use "relay keygen ledger".`,
		Example: "  relay ledger replicas kenya.a/node.toml --voter kenya/d --remove kenya/c",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := loadReplica(args[0])
			if err != nil {
				return err
			}
			r.cmd, r.firm, r.node, r.directory = cmd, c.Self().Ledger, args[0], c.Resolve(c.Directory)
			if r.endpoint, err = admin.ClientOf(r.node); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			if len(r.named())+len(r.sites) == 0 {
				return r.list(ctx)
			}
			if len(r.removed) > 0 {
				_ = r.endpoint.Reload(ctx) // An earlier run may have been cut short at its very last step. Any failure will come again.
			}
			if err := r.check(c); err != nil {
				return &ExitError{2, err}
			}
			return r.change(ctx)
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&r.voters, "voter", nil, "give these `replicas` a vote")
	flags.StringSliceVar(&r.spares, "spare", nil, "have these `replicas` vote only in place of one that falls silent")
	flags.StringSliceVar(&r.followers, "follower", nil, "have these `replicas` keep a copy, and never vote")
	flags.StringSliceVar(&r.removed, "remove", nil, "take the vote from these `replicas`, and then take them out of the entry")
	flags.StringToStringVar(&r.sites, "site", nil, "say where replicas are, as `REPLICA=SITE`")
	flags.StringVar(&r.safe, "identities", local.SafeFolder, "the `folder` of your offline keys")
	flags.DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait for the change")
	restrict(cmd, "identities", "has no use in a listing, which needs no key", func([]string) bool { return len(r.named())+len(r.sites) > 0 })
	return cmd
}

func (r *reshuffle) named() []string {
	return slices.Concat(r.voters, r.spares, r.followers, r.removed)
}

func (r *reshuffle) check(c *config.Node) error {
	all := c.Network.Ledger(r.firm).Replicas
	for i, name := range r.named() {
		if !slices.Contains(all, name) {
			return fmt.Errorf("%q is not one of the replicas %v", name, all)
		}
		if slices.Index(r.named(), name) < i {
			return fmt.Errorf("%s is named twice", name)
		}
	}
	for name, site := range r.sites {
		if !slices.Contains(all, name) {
			return fmt.Errorf("%q is not one of the replicas %v", name, all)
		} else if err := checkSite(site); err != nil {
			return err
		}
	}
	if slices.Contains(r.removed, c.Name) {
		return fmt.Errorf("%s cannot remove itself: name the configuration of a replica that stays", c.Name)
	}
	return nil
}

func checkSite(site string) error {
	if !protocol.ValidName(site) {
		return fmt.Errorf("%q cannot be a site's name: use letters, digits, - and _", site)
	}
	return nil
}

// change removes a replica in two steps. Its links end when it leaves the entry, and until then the ledger may need its vote or its archive.
func (r *reshuffle) change(ctx context.Context) error {
	_, err := r.status(ctx)
	stopped := absent(err) && !r.endpoint.Running()
	if err != nil && (!stopped || len(r.removed) > 0) {
		return fmt.Errorf("nothing was changed, since the replica does not answer: %w", err)
	}
	serial, err := r.publish(func(d *directory.Draft) {
		for _, name := range slices.Sorted(maps.Keys(r.sites)) {
			d.SetSite(name, r.sites[name])
		}
		for _, name := range r.named() {
			switch {
			case slices.Contains(r.voters, name):
				d.SetDuty(name, directory.Voter)
			case slices.Contains(r.spares, name):
				d.SetDuty(name, directory.Spare)
			default:
				d.SetDuty(name, directory.Follower)
			}
		}
	})
	if err == nil && stopped {
		fmt.Fprintln(r.cmd.OutOrStdout(), "The replica is not running. It will pass the new entry on when it starts.")
		return nil
	}
	if err == nil {
		err = r.await(ctx, serial)
	}
	if err == nil && len(r.removed) > 0 {
		err = r.awaitArchives(ctx)
	}
	if err == nil && len(r.removed) > 0 {
		serial, err = r.publish(func(d *directory.Draft) {
			for _, name := range r.removed {
				d.Remove(name)
			}
		})
		if err == nil {
			err = r.await(ctx, serial)
		}
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(r.cmd.OutOrStdout(), "The new entry is in %s, for whoever keeps the directory.\n", filepath.Join(r.safe, r.firm+".json"))
	return r.list(ctx)
}

// publish signs the next entry, and adds it to the replica's directory.
func (r *reshuffle) publish(edit func(*directory.Draft)) (serial uint64, err error) {
	defer files.TakeTurn(r.safe)()
	err = r.edit(r.cmd, nil, func([]string) (*protocol.Directory, error) {
		if err := r.hear(r.node, false); err != nil {
			return nil, err
		}
		d, err := r.open(r.firm)
		if err != nil {
			return nil, fmt.Errorf("only the ledger's identity can change its replicas: %w", err)
		}
		edit(d)
		e, err := config.Safe(r.safe).Sign(d, r.listed.Firm(r.firm).Entry)
		serial = e.Serial
		return &protocol.Directory{Entries: []protocol.Entry{e}}, err
	})
	return serial, err
}

func (r *reshuffle) status(ctx context.Context) (*ledger.Status, error) {
	s, err := r.endpoint.Status(ctx)
	if err != nil {
		return nil, err
	} else if s.Ledger == nil {
		return nil, errors.New("it is still starting")
	}
	return s.Ledger, nil
}

// await reloads the replica, and waits until the members are as an entry asks.
func (r *reshuffle) await(ctx context.Context, serial uint64) error {
	if err := r.endpoint.Reload(ctx); err != nil {
		return fmt.Errorf("the entry is signed, but the replica has not taken it: %w", err)
	}
	err := until(ctx, func(ctx context.Context) error {
		s, err := r.status(ctx)
		if err != nil {
			return err
		}
		member := func(name string) bool { return slices.Contains(s.Voters, name) || slices.Contains(s.Demoted, name) }
		lacksVote := func(name string) bool { return !slices.Contains(s.Voters, name) }
		if s.Serial < serial || slices.ContainsFunc(slices.Concat(r.followers, r.removed), member) || slices.ContainsFunc(r.voters, lacksVote) {
			return fmt.Errorf("the voters are %v", s.Voters)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("the entry is signed, and the ledger will follow it once every new voter is up and has caught up, and a majority of the old are up: %w", err)
	}
	return nil
}

// awaitArchives waits while the others may still be fetching from the replicas that are to be removed.
func (r *reshuffle) awaitArchives(ctx context.Context) error {
	var why error // The replica's last word, which a call that runs out of time must not hide.
	err := until(ctx, func(ctx context.Context) error {
		if err := r.endpoint.MayRemove(ctx, r.removed); err == nil || why == nil || ctx.Err() == nil {
			why = err
		}
		return why
	})
	if err != nil {
		return fmt.Errorf("the vote is taken away, but nothing is removed yet: keep %s running, and run this again: %w", strings.Join(r.removed, " and "), err)
	}
	return nil
}

func (r *reshuffle) list(ctx context.Context) error {
	s, err := r.status(ctx)
	if err != nil {
		return fmt.Errorf("the replica does not answer: %w", err)
	}
	network, err := r.known()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(r.cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "replica\tlisted as\tnow\taddress\tsite")
	for _, name := range network.Ledger(r.firm).Replicas {
		m, duty, now := network.Member(name), "voter", "no vote"
		if m.Duty != directory.Voter {
			duty = string(m.Duty)
		}
		if slices.Contains(s.Voters, name) {
			now = "votes"
		} else if slices.Contains(s.Demoted, name) {
			now = "demoted"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", name, duty, now, m.Address, cmp.Or(directory.SiteOf(m.Firm, name), "-"))
	}
	if s.MajoritySite != "" {
		r.cmd.PrintErrf("warning: %s has a majority of the votes, so its loss would lose confirmed payments\n", s.MajoritySite)
	}
	return table.Flush()
}
