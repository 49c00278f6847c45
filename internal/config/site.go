package config

import (
	"net"

	"example.com/relay/internal/directory"
)

// Site is a replica's, by its entry. It falls back on its host, since one machine is at one site, and is empty for loopback, which only a trial has.
func (m *Member) Site() string {
	if site := directory.SiteOf(m.Firm, m.Name); site != "" {
		return site
	}
	host, _, _ := net.SplitHostPort(m.Address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}
