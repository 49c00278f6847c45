package config

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/storage/files"
	"example.com/relay/protocol"
)

const (
	minToken         = 16 // Characters.
	minWebhookSecret = 24 // Bytes, which is the standard's least.
)

// NewSecrets saves the key and makes the tokens that a new configuration names, in
// files that only their owner can read. It never writes over one.
func (f *File) NewSecrets(folder string, key protocol.PrivateKey) error {
	err := WriteKey(filepath.Join(folder, f.KeyFile), key)
	if f.Admin != nil {
		err = errors.Join(err, writeSecret(filepath.Join(folder, f.Admin.TokenFile), newToken()))
	}
	if f.Wallet != nil {
		err = errors.Join(err, writeSecret(filepath.Join(folder, f.Wallet.TokenFile), newToken()))
	}
	return err
}

func newToken() string { return rand.Text() + rand.Text() }

// NewKey makes a private key.
func NewKey() protocol.PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return protocol.KeyFromSeed(seed)
}

// WriteKey saves one in a new file that only its owner can read.
func WriteKey(path string, key protocol.PrivateKey) error {
	return writeSecret(path, protocol.Hash(key.Seed()).String())
}

// AddKey puts a new key after those in a file.
func AddKey(path string, key protocol.PrivateKey) error {
	old, err := ReadText(path)
	if err != nil {
		return err
	}
	return replaceFile(path, fmt.Appendf(nil, "%s\n%s\n", strings.TrimSpace(string(old)), protocol.Hash(key.Seed())))
}

// replaceFile is files.Replace for a file that an operator edits, perhaps as root, and that a node
// reads as a user of its own. The new file gets the owner, the group and the mode of the old.
// If the path is a link, it is the link's target that is replaced, which may be the copy that is backed up.
func replaceFile(path string, data []byte) error {
	old, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return files.Replace(vfs.Default, path, data)
	} else if err != nil {
		return err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return err
	}
	_ = os.Remove(path + ".new") // A crash may have left one.
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, giveAway(file, old), file.Sync(), file.Close()); err != nil {
		return errors.Join(fmt.Errorf("%s is unchanged: %w", path, err), os.Remove(file.Name()))
	}
	return errors.Join(os.Rename(file.Name(), path), files.SyncDir(vfs.Default, filepath.Dir(path)))
}

// giveAway leaves a file readable by all who could read another.
func giveAway(file *os.File, like fs.FileInfo) error {
	owner, public := like.Sys().(*syscall.Stat_t), like.Mode()&0o004 != 0
	if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil && !public {
		return err
	}
	return file.Chmod(like.Mode().Perm())
}

// ReadKey returns the first key in a file.
func ReadKey(path string) (protocol.PrivateKey, error) {
	keys, _, err := readKeys(path)
	if err != nil {
		return protocol.PrivateKey{}, err
	}
	return keys[0], nil
}

// rowKeyMark starts a line of a key file that has a RowKey, and no key of the node's own.
const rowKeyMark = "rows "

// AddRowKeys lets a wallet's key file open the rows that other keys did, given its firm's identity.
func AddRowKeys(path string, identity protocol.PrivateKey, lost []protocol.PublicKey) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	for _, key := range lost {
		text = fmt.Appendf(text, "%s%s\n", rowKeyMark, RowKey(identity, key))
	}
	return replaceFile(path, text)
}

func readKeys(path string) (keys []protocol.PrivateKey, rowKeys []protocol.Hash, err error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the key: %w", err)
	}
	for line := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n") {
		var secret protocol.Hash
		line, forRows := strings.CutPrefix(strings.TrimSpace(line), rowKeyMark)
		switch {
		case secret.UnmarshalText([]byte(line)) != nil:
			return nil, nil, fmt.Errorf("%s is not a key file: each line must hold 64 hex digits", path)
		case forRows:
			rowKeys = append(rowKeys, secret)
		default:
			keys = append(keys, protocol.KeyFromSeed(secret))
		}
	}
	if len(keys) == 0 {
		return nil, nil, fmt.Errorf("%s has no key of the node's own", path)
	}
	return keys, rowKeys, nil
}

func writeSecret(path, secret string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, secret)
	return errors.Join(err, file.Sync(), file.Close(), files.SyncDir(vfs.Default, filepath.Dir(path)))
}

// ReadToken reads a file that holds a secret.
func ReadToken(path string) (string, error) {
	text, err := ReadText(path)
	token := strings.TrimSpace(string(text))
	if err == nil && len(token) < minToken {
		err = fmt.Errorf("%s must hold at least %d random characters", path, minToken)
	}
	return token, err
}

// WebhookSecret reads the key with which the node signs its webhooks.
func (n *Node) WebhookSecret() ([]byte, error) { return ReadSecret(n.Resolve(n.Webhook.SecretFile)) }

// OldWebhookSecret is nil unless that is being changed.
func (n *Node) OldWebhookSecret() ([]byte, error) {
	if n.Webhook.OldSecretFile == "" {
		return nil, nil
	}
	return ReadSecret(n.Resolve(n.Webhook.OldSecretFile))
}

// ReadSecret reads a key for signatures in the format of Standard Webhooks.
func ReadSecret(path string) ([]byte, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, fmt.Errorf("reading the secret: %w", err)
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

// DeskToken reads the secret of a connector's desk.
func (n *Node) DeskToken() (string, error) {
	if n.Connector == nil || n.Connector.DeskTokenFile == "" {
		return "", errors.New("it has no desk_token_file")
	}
	return ReadToken(n.Resolve(n.Connector.DeskTokenFile))
}
