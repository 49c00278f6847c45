package findings

import (
	"bytes"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/slow"
)

// passing is a rate at which meridian and universal pass on the eight cores that lab/long gives a test.
const passing = " --rate 10000000"

func TestADemandFarAboveCapacityBreaksNoPromise(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "even half of the rate is too much")
	for _, network := range []string{"meridian", "universal"} {
		t.Run(network, func(t *testing.T) {
			output, err := benchUnder(t, "", "overload --seed 2740 --on "+network+passing).CombinedOutput()
			if t.Logf("%s", output); err != nil {
				t.Error(err)
			}
		})
	}
}

const starvedRun = "meridian --seed 42003 --rate 12000000 --seconds 40 --by-id"

// Most orders are refused meanwhile, so the run misses its marks.
func TestNotariesThatAreShortOfCPUCostOnlyTimeAndRefusals(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "the rate is too much for the other nodes too")
	if output, err := benchUnder(t, "lab/scripts/confine nodes/N 8 28 4", starvedRun).CombinedOutput(); !bytes.Contains(output, []byte("/h: 0 breaches")) {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestWhatIsLockedSettlesInTimeThoughNotariesAreStarved(t *testing.T) {
	bugs.Open(t, 2740, bugs.Sometimes)
	judge(t, benchUnder(t, "lab/scripts/confine nodes/N 8 28 25", starvedRun), "held_too_long|timely_unpaid")
}
