package ledger

import (
	"net"
	"strings"

	"example.com/relay/internal/config"
	"example.com/relay/internal/directory"
)

// siteOf falls back on a replica's host, since one machine is at one site. It is empty for loopback, which only a trial has.
func siteOf(m *config.Member) string {
	if site := directory.SiteOf(m.Firm, m.Name); site != "" {
		return site
	}
	host, _, _ := net.SplitHostPort(m.Address)
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return ""
	}
	return host
}

// majoritySite names the site that can commit by itself, if there is one. What it confirms may be nowhere else when it is destroyed.
func (r *Replica) majoritySite() string {
	votes := map[string]int{}
	for _, name := range r.group.Voters() {
		if m := r.directory.Member(name); m != nil && siteOf(m) != "" {
			site := strings.ToLower(siteOf(m))
			if votes[site]++; votes[site] > r.group.Size()/2 {
				return site
			}
		}
	}
	return ""
}
