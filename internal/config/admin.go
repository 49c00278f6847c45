package config

import (
	"cmp"
	"errors"
	"log/slog"
	"net"
	"os"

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

// ErrNoAdmin is ReadAdmin's answer for a node without an endpoint.
var ErrNoAdmin = errors.New("it has no [admin] section")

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
