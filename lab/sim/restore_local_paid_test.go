package sim

import (
	"slices"
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/bugs"
	"example.com/relay/lab/workload"
)

func TestAPaidPaymentWithinOneLedgerIsNotRefundedAfterARestoreAndARestart(t *testing.T) {
	bugs.Open(t, 2720, bugs.Always)
	var run *disaster
	o := restoreLocalOffer(t, workload.Accept, 2500*ms, func(d *disaster) {
		run = d
		d.forgetAll(4500 * ms)
	})
	if told := run.received[o]; !slices.Contains(told, client.Paid) || slices.Contains(told, client.Refunded) {
		t.Errorf("the receiver is told %v", told)
	}
}

func TestAPaidPaymentOverTwoRestoredLedgersOutlastsARestartOfBothWallets(t *testing.T) {
	bugs.Open(t, 2720, bugs.Always)
	wantPaidAfterTheBackups(t, []string{"AB"}, "A/wallet", "B/wallet")
}
