package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/directory"
	"example.com/relay/lab/testkit/slow"
	"example.com/relay/protocol"
)

// copies are three of one firm's offline folder, and what its machines hold.
type copies struct {
	t         *testing.T
	safes     []Safe
	nodes     []string
	held      map[string][]protocol.PrivateKey
	lost      []protocol.PrivateKey
	own       map[string]*protocol.Entry // The entry that each machine was last given.
	published []*protocol.Entry
}

func newCopies(t *testing.T, role protocol.Role) *copies {
	c := &copies{t: t, nodes: []string{"F"}, held: map[string][]protocol.PrivateKey{}, own: map[string]*protocol.Entry{}}
	d := directory.Edit(protocol.Entry{Name: "F", Role: role}, NewKey())
	if role == protocol.LedgerRole {
		c.nodes, d.Abilities = []string{"F/a", "F/b"}, directory.NewAbilities("USD", 2, protocol.Bounds{})
	}
	for _, name := range c.nodes {
		c.held[name] = []protocol.PrivateKey{NewKey()}
		d.Add(protocol.Node{Name: name}, c.held[name][0])
	}
	for range 3 {
		c.safes = append(c.safes, Safe(t.TempDir()))
		c.published = []*protocol.Entry{c.sign(len(c.safes)-1, directory.Edit(d.Entry, d.Signer()))}
	}
	return c
}

func (c *copies) open(safe int, published ...*protocol.Entry) *directory.Draft {
	d, err := c.safes[safe].Open("F", published...)
	if err != nil {
		c.t.Fatal(err)
	}
	return d
}

func (c *copies) sign(safe int, d *directory.Draft) *protocol.Entry {
	e, err := c.safes[safe].Sign(d, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	c.published = append(c.published, &e)
	return &e
}

// do is what the commands do. Only a successor is made without asking the node.
func (c *copies) do(command string, safe int, node string, now protocol.Instant, asked ...*protocol.Entry) {
	if command != "replace" {
		asked = append(asked, c.own[node])
	}
	d, key := c.open(safe, asked...), NewKey()
	switch command {
	case "change":
		d.Change(node, key, now, time.Minute)
	case "stolen":
		d.RevokeFile(c.held[node], now)
		d.Replace(node, key, now)
		c.lost = append(c.lost, c.held[node]...)
	case "replace":
		d.Replace(node, key, now)
		c.lost, c.held[node] = append(c.lost, c.held[node]...), nil
	}
	c.held[node], c.own[node] = append(c.held[node], key), c.sign(safe, d)
}

// Each step is a command, the copy that signs, and a node. The last replaces a machine that has been carried off.
func TestMendingLeavesNoLostKeyGoodWhateverTheClocksAndWhicheverCopySigns(t *testing.T) {
	slow.Test(t)
	for _, story := range []string{
		"replace 0 0, replace 1 0",
		"stolen 0 0, replace 1 0",
		"change 0 0, stolen 0 0, replace 1 0",
		"replace 0 0, replace 0 1, replace 1 1",
		"change 0 0, stolen 1 0, replace 2 0",
		"replace 0 0, replace 1 0, replace 2 0",
	} {
		for _, role := range []protocol.Role{protocol.NotaryRole, protocol.LedgerRole} {
			for _, step := range []time.Duration{time.Hour, -time.Hour} {
				for mender := range 3 {
					t.Run(fmt.Sprintf("%s/%v/%v/%d", story, role, step, mender), func(t *testing.T) {
						t.Parallel()
						mend(newCopies(t, role), story, step, mender)
					})
				}
			}
		}
	}
}

func mend(c *copies, story string, step time.Duration, mender int) {
	now, node := protocol.Instant(1e15), ""
	for line := range strings.SplitSeq(story, ", ") {
		words := strings.Fields(line)
		now, node = now.Add(step), c.nodes[int(words[2][0]-'0')%len(c.nodes)]
		c.do(words[0], int(words[1][0]-'0'), node, now)
	}
	if d := c.open(mender, c.published...); len(d.Disputed) > 0 {
		c.do("replace", mender, node, now.Add(step), c.published...)
	} else {
		c.sign(mender, d)
	}
	d := c.open(mender)
	for _, key := range c.lost {
		listed := slices.ContainsFunc(d.Nodes, func(n protocol.Node) bool { return n.Key == key.Public() })
		if listed || d.Granted(protocol.Signing, key.Public().Key()) && !d.Revoked(key.Public().Key()) {
			c.t.Error("a lost key is still good")
		}
	}
	// The fork stays mended, though nodes remember its entries.
	c.do("change", mender, c.nodes[len(c.nodes)-1], now, c.published...)
	if d := c.open(mender, c.published...); len(d.Disputed) > 0 {
		c.t.Errorf("%v are still disputed", d.Disputed)
	}
}

// revokeDuringADispute has both copies replace F/a, and then the second revoke F/b's keys. The entry that lists F/a's lost key counts most.
func revokeDuringADispute(t *testing.T, command string, replaced protocol.Instant) *copies {
	c := newCopies(t, protocol.LedgerRole)
	c.do("stolen", 0, "F/a", 1e15)
	c.do("replace", 1, "F/a", replaced)
	c.do(command, 1, "F/b", 3e15, c.own["F/a"], c.published[1])
	return c
}

func TestRevokingAnotherNodesKeysDuringADisputeLeavesNoLostKeyListed(t *testing.T) {
	for _, command := range []string{"stolen", "replace"} {
		c := revokeDuringADispute(t, command, 2e15)
		c.do(command, 1, "F/b", 4e15) // The dispute outlasts any number of these.
		d := c.open(1, c.published...)
		if _, err := c.safes[1].Sign(d, nil); err == nil || !strings.Contains(err.Error(), "[F/a]") {
			t.Errorf("after %s, to sign is not refused for F/a: %v", command, err)
		}
		if successor := c.held["F/a"][0]; d.Revoked(successor.Public().Key()) {
			t.Errorf("%s of F/b has revoked the key that F/a is using", command)
		}

		c.do("replace", 1, "F/a", 5e15)
		d = c.open(1, c.published...)
		for _, key := range c.lost {
			if !d.Revoked(key.Public().Key()) || d.Node("F/a").Key == key.Public() {
				t.Errorf("after %s, a lost key is still good", command)
			}
		}
		if len(d.Disputed) > 0 || d.Node("F/b").Key != c.held["F/b"][len(c.held["F/b"])-1].Public() {
			t.Errorf("after %s, %v are disputed, or F/b lacks its new key", command, d.Disputed)
		}
	}
}

// Each step is a command for F/a, and the copy that signs it. F/b's keys are then revoked from either copy.
func TestARevocationDuringADisputeListsTheLastSuccessorAndRevokesNoKeyInUse(t *testing.T) {
	slow.Medium(t)
	for _, story := range []string{
		"replace 0, replace 1",
		"stolen 0, replace 1",
		"replace 0, change 0, replace 1",
		"replace 0, replace 1, replace 0",
		"change 1, replace 0, replace 1",
	} {
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			for _, order := range [][2]int{{0, 1}, {1, 0}} {
				for signer := range 2 {
					c, now, latest := newCopies(t, protocol.LedgerRole), protocol.Instant(1e15), [2]*protocol.Entry{}
					for line := range strings.SplitSeq(story, ", ") {
						command, digit, _ := strings.Cut(line, " ")
						safe := int(digit[0] - '0')
						now = now.Add(step)
						c.do(command, safe, "F/a", now)
						latest[safe] = c.own["F/a"]
					}
					c.do("stolen", signer, "F/b", now.Add(step), latest[order[0]], latest[order[1]])

					d, inUse := c.open(signer), c.held["F/a"][0].Public()
					revoked, listed := d.Revoked(inUse.Key()), d.Node("F/a").Key == inUse
					if revoked || !listed && step > 0 || !slices.Equal(d.Disputed, []string{"F/a"}) {
						t.Errorf("%s, %v apart, shown to copy %d in the order %v: F/a's key is revoked: %t, listed: %t, and %v are disputed",
							story, step, signer, order, revoked, listed, d.Disputed)
					}
				}
			}
		}
	}
}

func wantNoLostKeyFromTheOtherCopy(t *testing.T, replaced protocol.Instant) {
	c := revokeDuringADispute(t, "stolen", replaced)
	d := c.open(0, c.own["F/b"])
	if len(d.Disputed) == 0 && slices.ContainsFunc(c.lost, func(key protocol.PrivateKey) bool { return d.Node("F/a").Key == key.Public() }) {
		t.Error("the other copy would sign an entry that lists a lost key")
	}
}

func TestTheOtherCopyListsNoLostKeyAfterADisputeIfTheClocksAreRight(t *testing.T) {
	wantNoLostKeyFromTheOtherCopy(t, 2e15)
}

// The second copy's clock is behind the first's.
func TestADisputeThatOutlastsARevocationShowsInEveryCopy(t *testing.T) {
	wantNoLostKeyFromTheOtherCopy(t, 5e14)
}
