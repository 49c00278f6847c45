package config

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"example.com/relay/protocol"
)

const (
	minToken         = 16 // Characters.
	minWebhookSecret = 24 // Bytes, which is the standard's least.
)

// NewSecrets makes the key and the tokens that a new configuration names, in
// files that only their owner can read. It never writes over one.
func (f *File) NewSecrets(folder string) (protocol.PrivateKey, error) {
	var seed protocol.Hash
	rand.Read(seed[:])
	err := writeSecret(filepath.Join(folder, f.KeyFile), seed.String())
	if f.Admin != nil {
		err = errors.Join(err, writeSecret(filepath.Join(folder, f.Admin.TokenFile), newToken()))
	}
	if f.Wallet != nil {
		err = errors.Join(err, writeSecret(filepath.Join(folder, f.Wallet.TokenFile), newToken()))
	}
	return protocol.KeyFromSeed(seed), err
}

func newToken() string { return rand.Text() + rand.Text() }

func readKey(path string) (protocol.PrivateKey, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return protocol.PrivateKey{}, fmt.Errorf("reading the key: %w", err)
	}
	var seed protocol.Hash
	if seed.UnmarshalText([]byte(strings.TrimSpace(string(text)))) != nil {
		return protocol.PrivateKey{}, fmt.Errorf("%s is not a key file: it must hold 64 hex digits", path)
	}
	return protocol.KeyFromSeed(seed), nil
}

func writeSecret(path, secret string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, secret)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadToken reads a file that holds a secret.
func ReadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	token := strings.TrimSpace(string(text))
	if err == nil && len(token) < minToken {
		err = fmt.Errorf("%s must hold at least %d random characters", path, minToken)
	}
	return token, err
}

// WebhookSecret reads the key with which the node signs its webhooks.
func (n *Node) WebhookSecret() ([]byte, error) {
	path := n.Resolve(n.Webhook.SecretFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the webhook's secret: %w", err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	if err != nil || len(secret) < minWebhookSecret {
		return nil, fmt.Errorf("%s must hold at least %d random bytes in base64", path, minWebhookSecret)
	}
	return secret, nil
}

// Certificate reads that of a wallet's API. It is nil if the API is plain HTTP.
func (n *Node) Certificate() (*tls.Certificate, error) {
	if n.Wallet.CertFile == "" && n.Wallet.CertKeyFile == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(n.Resolve(n.Wallet.CertFile), n.Resolve(n.Wallet.CertKeyFile))
	if err != nil {
		return nil, fmt.Errorf("HTTPS needs cert_file and cert_key_file, in PEM: %w", err)
	}
	return &certificate, nil
}
