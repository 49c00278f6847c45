package findings

import (
	"bytes"
	"testing"

	"example.com/relay/lab/bugs"
	"example.com/relay/lab/testkit/slow"
)

// On the eight cores that lab/long gives a test, meridian and universal pass at 9 million an hour. This is a little over twice that.
const overloadOn = "overload --seed 2740 --rate 10000000 --on "

// wantNoBreach is for a run in which many orders are refused, so that it misses its marks.
func wantNoBreach(t *testing.T, script, args string) {
	if output, err := benchUnder(t, script, args).CombinedOutput(); !bytes.Contains(output, []byte(sound)) {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestADemandFarAboveCapacityBreaksNoPromise(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 32, "its driver cannot offer the rate")
	wantNoBreach(t, "", "meridian --seed 42003 --rate 83000000 --seconds 60 --by-id")
}

func TestAMinuteOfOverloadBreaksNoPromise(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "even half of the rate is too much")
	wantNoBreach(t, "", overloadOn+"meridian")
	wantNoBreach(t, "", overloadOn+"universal")
}

func TestANetworkRecoversFromAMinuteOfOverload(t *testing.T) {
	bugs.Open(t, 2742, bugs.Sometimes)
	slow.Cores(t, 8, "even half of the rate is too much")
	for _, network := range []string{"meridian", "universal"} {
		t.Run(network, func(t *testing.T) {
			output, err := benchUnder(t, "", overloadOn+network).CombinedOutput()
			if t.Logf("%s", output); err != nil {
				t.Error(err)
			}
		})
	}
}

const starvedRun = "meridian --seed 42003 --rate 12000000 --seconds 40 --by-id"

func TestNotariesThatAreShortOfCPUCostOnlyTimeAndRefusals(t *testing.T) {
	slow.Timed(t)
	slow.Cores(t, 8, "the rate is too much for the other nodes too")
	wantNoBreach(t, "lab/scripts/confine nodes/N 8 28 4", starvedRun)
}

func TestWhatIsLockedSettlesInTimeThoughNotariesAreStarved(t *testing.T) {
	bugs.Open(t, 2740, bugs.Sometimes)
	judge(t, benchUnder(t, "lab/scripts/confine nodes/N 8 28 25", starvedRun), "held_too_long|timely_unpaid")
}
