package holders

import (
	"fmt"
	"strconv"

	"example.com/relay/internal/wallet/state"
)

// If a restore loses a change of holder, the new holder's payments are put back before that can be repeated.
// They lie among the last holder's, so each has a row that says whose it is.

const earlyRows = "accounts/early/"

func earlyPrefix(v state.View, account string) string {
	return fmt.Sprintf("%s%s/%016x/", earlyRows, account, Since(v, account))
}

func earlyKey(v state.View, account string, cursor uint64) string {
	return fmt.Sprintf("%s%016x", earlyPrefix(v, account), cursor)
}

// Adopt says that a change from before Since is the present holder's.
func Adopt(t *state.Tx, account string, cursor uint64) {
	t.Vital()
	t.Put(earlyKey(t.View, account, cursor), []byte{1})
}

func adopted(v state.View, account string, cursor uint64) bool {
	_, found := v.Get(earlyKey(v, account, cursor))
	return found
}

// Before returns a cursor after which all of the present holder's changes come.
func Before(v state.View, account string) uint64 {
	since, prefix := Since(v, account), earlyPrefix(v, account)
	for row := range v.Scan(prefix, "", false) {
		if first, err := strconv.ParseUint(row.Key[len(prefix):], 16, 64); err == nil {
			return min(since, first-1)
		}
	}
	return since
}
