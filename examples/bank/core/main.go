// Command core serves the reference core of a bank to its wallet.
package main

import (
	"context"
	"encoding/base64"
	"flag"
	"log"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"example.com/relay/client/banking"
	"example.com/relay/examples/bank/books"
)

func main() {
	database := flag.String("database", "", "a PostgreSQL `URL`; the PG* variables fill in what it lacks")
	listen := flag.String("listen", "127.0.0.1:7900", "the `address` to serve plain HTTP at")
	secretFile := flag.String("secret-file", "bank-secret", "the `file` with the secret that the wallet has too, in base64")
	flag.Parse()

	text, err := os.ReadFile(*secretFile)
	check(err)
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	if err != nil || len(secret) < 24 {
		log.Fatalf("%s must hold at least 24 random bytes in base64: make them with \"openssl rand -base64 32\"", *secretFile)
	}
	core, err := books.Open(context.Background(), *database)
	check(err)
	listener, err := net.Listen("tcp", *listen)
	check(err)
	log.Printf("Serving at http://%s", listener.Addr())
	server := &http.Server{Handler: banking.Handler(core, secret), ReadTimeout: time.Minute, IdleTimeout: 2 * time.Minute}
	check(server.Serve(listener))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
