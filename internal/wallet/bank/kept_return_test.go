package bank_test

import (
	"testing"

	"example.com/relay/client"
	"example.com/relay/lab/testkit/slow"
)

func TestAReturnThatEndsABackupDoesNotBlockTheNext(t *testing.T) {
	slow.Medium(t)
	c := &corridor{newWorld(t), "A:2542", "A:2541"}
	original := c.ends(c.sending("original", 1000), "paid 1000 1000 0")
	back := client.Order{Key: "part", Sender: c.receiver, Returns: original.ID, Send: 600, MinAmount: 1}
	c.ends(back, "paid 600 600 0")
	backup := c.Backup("A/0")
	c.agree(c.a, "A", nil)
	c.restore("A", backup)
	back.Key, back.Send = "rest", 400
	c.ends(back, "paid 400 400 0")
	c.agree(c.a, "A", map[string]int64{"2541": 1000, "2542": 9000})
}
