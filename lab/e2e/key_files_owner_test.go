package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/relay/lab/testkit/slow"
)

// As deploy/relay@.service has it, the node runs as a user of its own, and root looks after its folder.
func TestChangingAKeyLeavesItsFileReadableByTheNode(test *testing.T) {
	slow.Medium(test)
	if os.Geteuid() != 0 {
		test.Skip("only root can give a file away")
	}
	t := newTerminal(test)
	t.run("relay keygen notary accra --address 127.0.0.1:7000 >entry.json && relay directory add entry.json")
	const service = 1234
	key := filepath.Join(t.dir, "accra", "key")
	t.check(os.Chown(key, service, service))
	t.run("relay keys change accra/node.toml >entry.json")
	info, err := os.Stat(key)
	t.check(err)
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != service {
		t.Errorf("the key file belonged to the node's user, %d. It now belongs to %d, with mode %v", service, owner, info.Mode())
	}
}

func TestChangingAKeyFollowsALinkToItsFile(test *testing.T) {
	slow.Medium(test)
	t := newTerminal(test)
	t.run("relay keygen notary accra --address 127.0.0.1:7000 >entry.json && relay directory add entry.json")
	t.run("mkdir vault && mv accra/key vault && ln -s ../vault/key accra/key && relay keys change accra/node.toml >entry.json")
	t.run("test -L accra/key && grep -c . vault/key", "2")
}
