package openpayments_test

import "testing"

// Every payer has a bill's URL, and anybody can have a grant to read-all.
func TestABillsMetadataIsOnlyForItsMakerAndThoseThatItsHolderAllows(t *testing.T) {
	c := newApp(t)
	maker := c.token(c.b, "incoming-payment", "create", "read-all")
	body := object{"walletAddress": c.receiver(), "metadata": object{"customer": "Ada"}}
	bill := c.call("POST", c.b+"/incoming-payments", maker, body).want(201).at("id")
	c.call("GET", bill, maker, nil).want(200, "metadata.customer=Ada")

	other := c.as("B:9")
	other.call("GET", bill, other.token(c.b, "incoming-payment", "read-all"), nil).want(200, "metadata=<nil>")
	allowed := other.allowedAtB("B:2", object{"type": "incoming-payment", "actions": []string{"read-all", "list-all"}, "identifier": c.receiver()})
	other.call("GET", bill, allowed, nil).want(200, "metadata.customer=Ada")
}
