package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
	"example.com/relay/internal/local"
	"example.com/relay/internal/storage/files"
)

// planSecond gives a second node all the settings of the first, but for where it listens.
func (s *starter) planSecond(_, name string, _ *config.Directory) (err error) {
	member := strings.TrimSuffix(name, directory.Second)
	if s.node == "" {
		return fmt.Errorf("give the configuration of %s, whose keys and settings it will share, with --config", member)
	}
	if s.first, err = config.Load(s.node); err != nil {
		return err
	}
	if s.role = s.first.Self().Role; s.first.Name != member || s.role != config.Wallet && s.role != config.Connector {
		return fmt.Errorf("%s is not the configuration of a wallet or a connector named %s", s.node, member)
	}
	second, err := config.ReadSettings(s.node) // Afresh, so that the two share no section.
	if err != nil {
		return err
	}
	s.file, s.member.Name = second.File, name
	s.file.Name, s.file.Data = name, local.DataFolder
	if w := s.file.Wallet; w != nil {
		w.CertFile, w.CertKeyFile = "", "" // Those name the first node's host.
	}
	return errors.Join(s.place(), s.locate())
}

// writeSecond is write for a second node. One that is listed already moves to the new address.
func (s *starter) writeSecond() ([]*directory.Draft, error) {
	d, err := s.open(s.first.Name)
	if err != nil {
		return nil, fmt.Errorf("only its firm's identity can add a node: %w", err)
	}
	d.SetStandby(s.member.Address, s.member.API)
	trial := directory.Edit(d.Entry, d.Signer()).Sign()
	if s.member.Address == d.Nodes[0].Address {
		return nil, errors.New("a second node needs an address of its own")
	}
	if err := errors.Join(s.checkFolder(), directory.CheckNext(&trial, s.listed.Firm(d.Name).Entry)); err != nil {
		return nil, err
	}
	if err := files.MakeDir(vfs.Default, s.folder); err != nil {
		return nil, err
	}
	return []*directory.Draft{d}, errors.Join(s.file.ShareSecrets(s.folder, s.first), s.shareAuthorities(), s.file.Write(filepath.Join(s.folder, local.ConfigFile)))
}

func (s *starter) shareAuthorities() error {
	w := s.file.Wallet
	if w == nil || w.CAFile == "" {
		return nil
	}
	text, err := os.ReadFile(s.first.Resolve(w.CAFile))
	w.CAFile = "authorities.pem"
	return errors.Join(err, os.WriteFile(filepath.Join(s.folder, w.CAFile), text, 0o644))
}
