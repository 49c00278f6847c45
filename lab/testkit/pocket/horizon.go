package pocket

import (
	"slices"
	"strings"
	"time"

	"example.com/relay/client"
	"example.com/relay/internal/storage/segment"
	"example.com/relay/protocol"
)

// Forget has a ledger's customer 9 pay until all that the ledger has by now is only in its archive. The ledger needs a short horizon.
func (n *Network) Forget(ledger string) {
	n.Helper()
	replica, due := n.Nodes[ledger+"/0"], protocol.InstantOf(time.Now().Add(2*time.Second))
	archive := segment.NewArchive(replica.Disk, replica.Config.ArchiveFolder(), "")
	n.Eventually("the ledger to archive", func() bool {
		// A busy machine may make the key too old, and the next will do.
		_, _ = n.Wallet(ledger).Pay(n.Context(), client.Order{
			Key: client.NewKey(), Sender: ledger + ":9", Receiver: "nowhere:1", Amount: 1, MaxCost: 1, Deadline: time.Now().Add(time.Second),
		})
		volumes, _ := archive.Volumes()
		atHand, _ := replica.Disk.List(replica.Config.Resolve(replica.Config.Data) + "/replica/state/history")
		return slices.ContainsFunc(volumes, func(v segment.Volume) bool {
			names, _ := replica.Disk.List(replica.Config.ArchiveFolder() + "/" + v.Name)
			return v.Latest > due && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(atHand, name) })
		})
	})
}

// MoveVolumes takes a ledger's archive away as its operator might, and returns what brings it back.
func (n *Network) MoveVolumes(ledger string) (back func()) {
	replica := n.Nodes[ledger+"/0"]
	move := func(from, to string) {
		n.Check(replica.Disk.MkdirAll(to, 0o700))
		names, err := replica.Disk.List(from)
		n.Check(err)
		for _, name := range names {
			if !strings.HasPrefix(name, ".") {
				n.Check(replica.Disk.Rename(from+"/"+name, to+"/"+name))
			}
		}
	}
	move(replica.Config.ArchiveFolder(), "/cold")
	return func() { move("/cold", replica.Config.ArchiveFolder()) }
}
