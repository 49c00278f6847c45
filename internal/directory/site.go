package directory

import (
	"slices"
	"strings"

	"example.com/relay/protocol"
)

// A site is what one fire or one flood could destroy. An entry's features may name each replica's, as in "site kenya/a nairobi".

func sitePrefix(node string) string { return "site " + node + " " }

// SiteOf is empty if the entry does not say.
func SiteOf(e *protocol.Entry, node string) string {
	for _, feature := range e.Features {
		if site, ok := strings.CutPrefix(feature, sitePrefix(node)); ok {
			return site
		}
	}
	return ""
}

// SetSite changes a replica's, or removes it if it is empty.
func (d *Draft) SetSite(node, site string) {
	d.Features = slices.DeleteFunc(slices.Clone(d.Features), func(f string) bool { return strings.HasPrefix(f, sitePrefix(node)) })
	if site != "" {
		d.Features = append(d.Features, sitePrefix(node)+site)
	}
}
