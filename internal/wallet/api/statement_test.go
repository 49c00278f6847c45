package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/relay/internal/local"
	"example.com/relay/lab/testkit/pocket"
)

// Without a length or chunks, a connection that ends early looks like the end of the body.
func TestAStatementOverHTTP10SaysHowLongItIs(t *testing.T) {
	n := pocket.New(t, local.Options{})
	refuse(n, strings.Repeat("long", 30), 20) // More than the server would measure by itself.
	_, token, _ := n.Local.API("A")
	conn, err := net.Dial("tcp", n.Nodes["A/wallet"].Config.Wallet.Listen)
	n.Check(err)
	defer conn.Close()
	fmt.Fprintf(conn, "GET /v1/accounts/A:1/statement HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", token)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	n.Check(err)
	got, err := io.ReadAll(response.Body)
	n.Check(err)
	var want strings.Builder
	n.Check(n.Wallet("A").Statement(t.Context(), "A:1", time.Time{}, time.Time{}, &want))
	if response.ContentLength != int64(want.Len()) || string(got) != want.String() {
		t.Errorf("it gives a length of %d, and %d bytes, for a statement of %d", response.ContentLength, len(got), want.Len())
	}
}
