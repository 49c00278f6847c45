package life

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"syscall"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/admin"
	"example.com/relay/internal/local"
)

// A mishap does some harm that may cost time and nothing else, and returns what mends it.
type mishap func() (mend func())

func (c *plan) mishap() {
	p := pick(c.Rand, c.providers)
	wallet, replica, notary := local.Wallet(p.ledger), pick(c.Rand, p.replicas()), fmt.Sprint("N", c.IntN(4))
	firm := pick(c.Rand, []string{wallet, wallet, connector})
	strike := pick(c.Rand, []mishap{
		func() func() { return c.kill(c.active(firm)) },
		func() func() { return c.kill(c.active(firm), replica, notary) },
		func() func() { return c.pause(c.active(firm)) },
		func() func() { return c.pause(replica) },
		func() func() { return c.kill(pair(firm)...) },
		func() func() { return c.kill(pair(connector)...) },
		func() func() { return c.wipe(pair(firm)...) },
		func() func() { return c.kill(p.replicas()...) },
		func() func() { return c.kill(append(p.replicas(), pair(wallet)...)...) },
	})
	lasts, badLines := c.within(2500*time.Millisecond), c.oneIn(3)
	c.after(span/2, func() {
		p.spoilLines(badLines)
		mend := strike()
		c.sleep(lasts)
		mend()
		p.spoilLines(false)
		c.awaitAll()
	})
}

// theft revokes the key of a provider's wallet, and follows the guide. Nobody has used the key, so all must end as it was.
func (c *plan) theft(p *provider) {
	nodes, files := pair(local.Wallet(p.ledger)), " --directory relay-net/directory.json"
	c.after(0, func() {
		entry, err := c.relay("keys change %s --stolen 1s --identities relay-net/%s%s", c.config(nodes[0]), local.SafeFolder, files)
		c.check(err)
		key, err := os.ReadFile(c.net.Path(nodes[0], local.KeyFile))
		c.check(err)
		c.check(os.WriteFile(c.net.Path(nodes[1], local.KeyFile), key, 0o600))
		c.write("entry.json", string(entry))
		c.operate("directory add entry.json%s", files)
		for _, node := range nodes {
			c.operate("admin reload %s", c.config(node))
		}
		c.until("the list of what is suspended", func(ctx context.Context) error {
			list, err := p.office.Suspended(ctx, "")
			listed := func(id string) bool {
				return slices.ContainsFunc(list, func(item client.Suspended) bool { return item.ID == id })
			}
			if err == nil && (!listed("deletions") || listed("holders")) {
				err = fmt.Errorf("it has %v", list)
			}
			return err
		})
		for _, what := range []string{"names", "fees", "auto-accept", "deletions"} {
			p.confirm(what)
		}
		c.awaitAll()
	})
}

func (p *provider) spoilLines(bad bool) {
	p.coreLine.Bad.Store(bad)
	p.endpointLine.Bad.Store(bad)
}

func (w *world) kill(nodes ...string) (restart func()) {
	w.note("KILL %v", nodes)
	together(w, nodes, w.net.Kill)
	return func() {
		w.note("START %v", nodes)
		w.check(w.net.StartAll(nodes))
	}
}

func (w *world) wipe(nodes ...string) (restart func()) {
	restart = w.kill(nodes...)
	w.note("WIPE %v", nodes)
	for _, node := range nodes {
		w.wiped[node] = w.chapter
		w.check(os.RemoveAll(w.net.Path(node, local.DataFolder)))
	}
	return restart
}

func (w *world) pause(node string) (resume func()) {
	w.note("PAUSE %s", node)
	w.check(w.net.Signal(node, syscall.SIGSTOP))
	return func() {
		w.note("RESUME %s", node)
		w.check(w.net.Signal(node, syscall.SIGCONT))
	}
}

// active returns the node of a pair that serves.
func (w *world) active(firm string) (node string) {
	w.until("finding the active node of "+firm, func(ctx context.Context) error {
		for _, node = range pair(firm) {
			operator, err := admin.ClientOf(w.net.Path(node, local.ConfigFile))
			w.check(err)
			if s, err := operator.Status(ctx); err == nil && s.Ready && !s.StandingBy {
				return nil
			}
		}
		return errors.New("neither is")
	})
	return node
}

var takeovers = regexp.MustCompile(`time=(\S+) level=INFO msg="taking over"`)

// tookOver returns when a node of a pair last began to serve.
func (w *world) tookOver(firm string) (last time.Time) {
	for _, node := range pair(firm) {
		log, err := os.ReadFile(w.net.Path(node, local.LogFile))
		w.check(err)
		for _, line := range takeovers.FindAllSubmatch(log, -1) {
			at, err := time.Parse(time.RFC3339, string(line[1]))
			if w.check(err); at.After(last) {
				last = at
			}
		}
	}
	return last
}

func (w *world) awaitAll() {
	var configs string
	for _, node := range w.net.Nodes() {
		configs += " " + w.config(node.Name)
	}
	w.operate("admin wait%s", configs)
}
