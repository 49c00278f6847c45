package openpayments_test

import (
	"testing"

	"example.com/relay/lab/bugs"
)

func TestAGrantThatWasRevokedStaysSoThoughAllIsConfirmedAfterARestore(t *testing.T) {
	bugs.Open(t, 6021, bugs.Always)
	c := newApp(t)
	grant := c.spender(nil)
	backup := c.Backup("A/0")
	c.revoke(grant)
	c.spent(grant).want(401)
	c.restore("A", backup, nil)
	c.confirm("A", c.suspended("A")...)
	if status := c.spent(grant).status; status != 401 {
		t.Errorf("the revoked grant's token gets %d", status)
	}
}
