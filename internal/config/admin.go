package config

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// Admin is a node's endpoint for its own operator.
type Admin struct {
	Listen    string `toml:"listen" comment:"It is plain HTTP: keep it on loopback, or behind a proxy of your own."`
	TokenFile string `toml:"token_file" comment:"The secret that all but /healthz and /readyz require."`
}

// Log says what a node writes to its standard error.
type Log struct {
	Level slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR. DEBUG follows every payment by its ID."`
	JSON  bool       `toml:"json"`
}

const minToken = 16

// ErrNoAdmin is ReadAdmin's answer for a node without an endpoint.
var ErrNoAdmin = errors.New("it has no [admin] section")

// NewToken saves a random secret in a new file that only its owner can read.
func NewToken(path string) error { return writeSecret(path, rand.Text()+rand.Text()) }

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

// ReadAdmin returns how to call a node's admin endpoint from its own machine.
// It reads nothing else of the configuration.
func ReadAdmin(path string) (url, token string, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", "", err
	}
	var file struct {
		Admin *Admin `toml:"admin"`
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return "", "", located(path, err)
	}
	if file.Admin == nil {
		return "", "", ErrNoAdmin
	}
	host, port, _ := net.SplitHostPort(file.Admin.Listen)
	token, err = ReadToken((&Node{Path: path}).Resolve(file.Admin.TokenFile))
	return "http://" + net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port), token, err
}
