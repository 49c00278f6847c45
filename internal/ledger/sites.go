package ledger

import "strings"

// majoritySite names the site that can commit by itself, if there is one. What it confirms may be nowhere else when it is destroyed.
func (r *Replica) majoritySite() string {
	votes := map[string]int{}
	for _, name := range r.group.Voters() {
		if m := r.directory.Member(name); m != nil && m.Site() != "" {
			site := strings.ToLower(m.Site())
			if votes[site]++; votes[site] > r.group.Size()/2 {
				return site
			}
		}
	}
	return ""
}
