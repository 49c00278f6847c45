// Hub is an example of a bank's payment hub. It speaks only ISO 20022 to its gateway, and uses nothing of relay's.
// Its tellers call it in plain HTTP, so keep -desk on loopback:
//
//	curl DESK/pay -d debtor=IBAN -d name=… -d creditor=IBAN -d creditor_name=… -d bic=BIC -d amount=12.50 -d memo=…
//	curl DESK/books
package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	h := &hub{payments: map[string]*payment{}}
	flag.StringVar(&h.bic, "bic", "", "the bank's own")
	flag.StringVar(&h.currency, "currency", "", "that of its ledger")
	flag.StringVar(&h.gateway, "gateway", "", "the `URL` of its gateway")
	closed := flag.String("closed", "", "the `accounts` that take no payments, with commas between them")
	listen, desk := flag.String("listen", "", "the `address` for the gateway"), flag.String("desk", "", "the `address` for tellers")
	flag.Parse()
	h.closed = strings.Split(*closed, ",")

	// The two believe only each other's certificates, which are in the current folder with the journal.
	gateway := x509.NewCertPool()
	gateway.AppendCertsFromPEM(must(os.ReadFile("gateway.pem")))
	secure := &tls.Config{
		Certificates: []tls.Certificate{must(tls.LoadX509KeyPair("hub.pem", "hub-key.pem"))},
		RootCAs:      gateway, ClientCAs: gateway, ClientAuth: tls.RequireAndVerifyClientCert,
	}
	h.client = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: secure.Clone(), ForceAttemptHTTP2: true}}
	h.recover(must(os.OpenFile("hub-journal", os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)))

	tellers := http.NewServeMux()
	tellers.HandleFunc("POST /pay", h.pay)
	tellers.HandleFunc("GET /books", func(w http.ResponseWriter, _ *http.Request) {
		h.mu.Lock()
		books := must(json.Marshal(h.payments))
		h.mu.Unlock()
		w.Write(books)
	})
	fromGateway := must(net.Listen("tcp", *listen))
	go func() { log.Fatal(http.ListenAndServe(*desk, tellers)) }()
	log.Fatal((&http.Server{Handler: h, TLSConfig: secure}).ServeTLS(fromGateway, "", ""))
}
