package directory

import (
	"slices"
	"strings"

	"example.com/relay/protocol"
)

// Papers are what a newcomer shows a stranger: its admission and its entry. A wallet is no member without its ledger, so that one's follow.
func (r *Register) Papers(firm string) *protocol.Directory {
	names := []string{firm}
	if ledger, _, isWallet := strings.Cut(firm, "/"); isWallet && r.Firm(ledger).Entry != nil {
		names = append(names, ledger)
	}
	return r.some(names)
}

// Welcomes reports whether papers list a key, are all genuine, and make a member of a firm that the register lacks or has expelled.
// What the keeper has not signed costs one signature at most, and what is already held costs none.
func (r *Register) Welcomes(papers *protocol.Directory, key protocol.PublicKey) bool {
	if n := len(papers.Entries); n == 0 || n > 2 || len(papers.Admissions) != n ||
		!slices.ContainsFunc(papers.Entries[0].Nodes, func(n protocol.Node) bool { return n.Key == key }) {
		return false
	}
	news := false
	for i := range papers.Entries {
		a, e := &papers.Admissions[i], &papers.Entries[i]
		if !a.Admitted || a.Name != e.Name || a.Identity != e.Identity || i > 0 && e.Name+"/wallet" != papers.Entries[0].Name {
			return false
		}
		held := r.Firm(a.Name)
		news = news || held.Admission == nil || readmits(a, held.Admission) || held.Admission.Admitted && (held.Entry == nil || i > 0 && r.IsNews(e))
	}
	if a := &papers.Admissions[0]; !news || !r.Keeper.Signed(a.Statement(), a.Signature) {
		return false
	}
	next, err := r.With(papers, Peer)
	return err == nil && next != r && next.Firm(papers.Entries[0].Name).Admission.Admitted
}
