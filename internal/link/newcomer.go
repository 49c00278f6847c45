package link

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/relay/internal/config"
	"example.com/relay/protocol"
	"example.com/relay/protocol/wire"
)

// A peer that has never heard of our firm completes the handshake, and hangs up without a word. The next dial then
// presents the firm's admission. So only a newcomer's handshakes carry one, and nobody need know that it is new.

var admissionExtension = asn1.ObjectIdentifier{2, 999, 3}

// refusalLasts is many times the longest pause between two dials.
const refusalLasts = 10 * time.Second

// A reception is how our dials have been received. Any goroutine may use it.
type reception struct {
	house string // What the names of our own firm's nodes begin with. A ledger and its wallet count as one.

	mu      sync.Mutex
	met     bool // Some other firm has spoken to us.
	unheard map[string]unheard
}

// unheard counts the handshakes with a peer since it last spoke.
type unheard struct {
	handshakes int
	last       time.Time
}

func houseOf(member string) string {
	house, _, _ := strings.Cut(member, "/")
	return house
}

func (r *reception) shook(peer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unheard == nil {
		r.unheard = map[string]unheard{}
	}
	r.unheard[peer] = unheard{r.unheard[peer].handshakes + 1, time.Now()}
}

func (r *reception) heard(peer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.unheard, peer)
	r.met = r.met || houseOf(peer) != r.house
}

func (r *reception) doubts(peer string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unheard[peer].handshakes > 0
}

// Reception says whether any other firm has spoken to this mesh, and which peers hang up though they are shown our admission. Any goroutine may call it.
func (m *Mesh) Reception() (met bool, refusing []string) {
	r := &m.reception
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, peer := range slices.Sorted(maps.Keys(r.unheard)) {
		if u := r.unheard[peer]; u.handshakes > 2 && time.Since(u.last) < refusalLasts { // The first had no admission, and the last may yet be answered.
			refusing = append(refusing, peer)
		}
	}
	return r.met, refusing
}

// presenting returns our certificate with our firm's papers in it, or as it is if there are none.
func (c *credentials) presenting(network *config.Directory) *tls.Certificate {
	plain, self := &c.Certificates[0], network.Holder(c.key.Public())
	if self == nil || network.Signed == nil {
		return plain
	}
	template, private := templateOf(c.serial, c.subject, c.entry), plain.PrivateKey.(ed25519.PrivateKey)
	template.ExtraExtensions = append(template.ExtraExtensions, pkix.Extension{Id: admissionExtension, Value: wire.Marshal(network.Signed.Papers(self.Firm.Name))})
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return plain
	}
	return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}

// admit passes on the papers in a stranger's certificate, if they are those of a new member with that key.
func (m *Mesh) admit(ctx context.Context, certificate *x509.Certificate, key protocol.PublicKey) {
	known, papers := m.directory.Load().Signed, new(protocol.Directory)
	i := slices.IndexFunc(certificate.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(admissionExtension) })
	if m.Introduce != nil && i >= 0 && wire.Unmarshal(certificate.Extensions[i].Value, papers) == nil && known.Welcomes(papers, key) {
		m.Introduce(ctx, papers)
	}
}
