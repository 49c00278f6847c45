package main

import (
	"os"
	"path/filepath"
	"regexp"
)

// The OpenAPI document groups its codes under comments, which a YAML reader drops.
var codeOrGroup = regexp.MustCompile(`(?m)^ +(?:# (.*)\.|- \{const: (\w+), description: "(.*)"\})$`)

// refusals takes the codes from the wallet's OpenAPI document. That package's tests keep it whole.
func refusals(p *page) {
	document, err := os.ReadFile(filepath.Join(p.tree, "internal/wallet/api/openapi.yaml"))
	list := regexp.MustCompile(`(?s)\n    Code:\n(.*?)(\n    \w|\z)`).FindSubmatch(document)
	if list == nil {
		p.fault("the OpenAPI document has no list of codes: %v", err)
		return
	}
	p.block("# Refusals")
	p.block("A refusal is an ordinary \"no\" with a stable name. It is the `code` of an error, or of a payment's `failure`, and nodes give each other the same names. Take a name that is not listed for a plain no.\n" +
		"A refused call changes nothing, but says nothing of an earlier try. After `busy`, `unavailable` or `disk_full`, [send the same order again](../guides/application.md#send-a-payment).")
	p.block("[Open Payments](../guides/application.md#open-payments) and [the ISO 20022 gateway](../guides/gateway.md) have codes of their own. A connector's desk may also answer `bad_price`.")
	for _, m := range codeOrGroup.FindAllStringSubmatch(string(list[1]), -1) {
		if m[1] != "" {
			p.block("**%s.**", m[1])
			p.table("Code", "Meaning")
		} else {
			p.row(code(m[2]), m[3])
		}
	}
}
