package findings

import (
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// These repeat the runs on their bugs' pages. Whether one fails depends on the machine.

func TestALostSiteMeetsItsMarks(t *testing.T) {
	bugs.Open(t, 1007, bugs.Sometimes)
	slow.Cores(t, 16, "its 808 processes cannot start")
	bench(t, "lost-site --seed 31956 --rate 300000 --seconds 30", "")
}

func TestARestartedWalletTakesTimelyAcceptances(t *testing.T) {
	bugs.Open(t, 1500, bugs.Sometimes)
	bench(t, "brink --on corridor --seed 1507 --rate 5000000 --seconds 40", "timely_unpaid")
}

func TestARateThatPassesBrieflyPassesForAMinute(t *testing.T) {
	bugs.Open(t, 1620, bugs.Sometimes)
	slow.Cores(t, 32, "the rate does not pass even briefly")
	bench(t, "meridian --seed 31954 --rate 60000000 --seconds 60", "")
}

func TestAStartJustAboveCapacityRecovers(t *testing.T) {
	bugs.Open(t, 1920, bugs.Sometimes)
	slow.Cores(t, 32, "the rate is far above its capacity")
	bench(t, "meridian --seed 31954 --rate 54000000 --seconds 60", "")
}

func TestHonestPaymentsOutlastASiegeOfNewAccounts(t *testing.T) {
	slow.Timed(t)
	bench(t, "fresh", "")
}

func TestPaymentsRoundTheWorldMeetTheirMarks(t *testing.T) {
	bugs.Open(t, 2421, bugs.Sometimes)
	bench(t, "world", "")
}

func TestAnEmptyReplicaSoonComesBackUnderAShortHorizon(t *testing.T) {
	bugs.Open(t, 1844, bugs.Sometimes)
	outsideCheck(t, "--seed 2 --members --horizon 3", "")
}

func TestAnOrderEndsSoonAfterItsRefund(t *testing.T) {
	bugs.Open(t, 2203, bugs.Sometimes)
	outsideCheck(t, "--seed 2201 --seconds 60 --standbys", "BREACH every_payment_ends")
}

func TestEscrowsSettleSoonAfterAPowerCut(t *testing.T) {
	bugs.Open(t, 453, bugs.Sometimes)
	bench(t, "blackout --seed 1", "held_too_long|timely_unpaid")
}

func TestANationalNetworkOutlastsTwoLostMachines(t *testing.T) {
	bugs.Open(t, 8080, bugs.Sometimes)
	slow.Cores(t, 240, "its 8,100 processes cannot start")
	bench(t, "lost-machines --on national --rate 50000000", "")
}
