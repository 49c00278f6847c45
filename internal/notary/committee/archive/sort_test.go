package archive

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/relay/internal/notary/closings/closing"
	"example.com/relay/protocol"
)

func TestPaymentsAreSortedByTheirWholeRanks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for n := range 200 {
		part := make([]closing.Executed, n)
		for i, last := range random.Perm(n) {
			part[i].Deadline, part[i].Payment = protocol.Instant(random.IntN(3)), protocol.PaymentID{0: byte(100 * random.IntN(3)), 31: byte(last)}
			part[i].Acceptance.Signature[0] = byte(i)
		}
		want := slices.Clone(part)
		slices.SortFunc(want, func(a, b closing.Executed) int { return a.Compare(b.Rank) })
		if sortByRank(part); !reflect.DeepEqual(part, want) {
			t.Fatalf("%d are out of order", n)
		}
	}
}
