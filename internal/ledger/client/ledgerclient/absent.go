package ledgerclient

import (
	"time"

	"example.com/relay/protocol"
)

// When a site is lost, hundreds of callers would dial each of its replicas four times a second, for good. But a replica can lead
// only by another's vote, and that one then tells its callers of the new term. So while we have a leader and only one replica is
// missing, that one is dialled ever more rarely. Any sign of an election, or the end of another link, has it dialled at once.

const (
	// briefAbsence is time for a restart. Until then there is no rest.
	briefAbsence = 2 * time.Second
	longestRest  = 20 * time.Second
)

// An absence is that of the last replica whose link ended, if it has not spoken since.
type absence struct {
	replica string
	since   protocol.Instant
	until   protocol.Instant // When it is to be greeted again. Zero if it has been.
}

func (a *absence) rests(replica string) bool { return a.until != 0 && a.replica == replica }

// redial greets a replica whose link has ended or could not be made, now or after a rest.
func (c *Client) redial(replica string) {
	a := &c.absence
	if a.replica != replica {
		c.endRest()
		*a = absence{replica: replica, since: c.now}
	}
	switch away := c.now.Sub(a.since); {
	case away < briefAbsence || c.leader == "":
		a.until = 0
		c.out.Send(replica, &protocol.Hello{})
	case a.until == 0:
		a.until = c.now.Add(min(3*away, longestRest))
	}
}

func (c *Client) endRest() {
	if a := &c.absence; a.until != 0 {
		a.until = 0
		c.out.Send(a.replica, &protocol.Hello{})
	}
}

func (c *Client) endAbsence() {
	c.endRest()
	c.absence = absence{}
}

func (c *Client) reviewAbsence(now protocol.Instant) {
	if left := c.absence.until.Sub(now); left <= 0 || left > longestRest || c.leader == "" {
		c.endRest()
	}
	c.out.WakeAt(c.absence.until)
}
