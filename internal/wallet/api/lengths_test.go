package api_test

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/relay/client"
	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
	"example.com/relay/protocol"
)

func TestTheWalletTakesTheLongestTextThatTheDocumentAllows(t *testing.T) {
	n := pocket.New(t, local.Options{})
	var document struct {
		Components struct {
			Schemas map[string]struct {
				Properties map[string]struct {
					Characters int `yaml:"maxLength"`
					Bytes      int `yaml:"x-maxBytes"`
				}
			}
		}
	}
	text, err := os.ReadFile("openapi.yaml")
	n.Check(err)
	n.Check(yaml.Unmarshal(text, &document))
	longest := func(field string) string {
		most := document.Components.Schemas["Order"].Properties[field]
		return strings.Repeat("é", max(most.Characters, most.Bytes/len("é")))
	}
	key, memo := longest("key"), longest("memo")
	for o, fits := range map[[2]string]bool{{key, memo}: true, {key + "x", ""}: false, {"k", memo + "x"}: false} {
		_, err := n.Wallet("A").Pay(t.Context(), client.Order{Key: o[0], Memo: o[1], Sender: "A:1", Receiver: "A:2", Amount: 1, MaxCost: 1})
		if refused(err, protocol.Malformed) == fits {
			t.Errorf("a key of %d bytes, and a memo of %d: %v", len(o[0]), len(o[1]), err)
		}
	}
}
