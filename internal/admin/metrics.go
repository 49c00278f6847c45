package admin

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/relay/internal/connector"
	"example.com/relay/internal/ledger"
	"example.com/relay/internal/notary"
	"example.com/relay/internal/wallet"
	"example.com/relay/protocol"
)

// serveMetrics makes every metric from one Status. Cores keep plain counts, so
// a node that nobody scrapes spends nothing on Prometheus.
func serveMetrics(w http.ResponseWriter, r *http.Request, s *Status) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics(s), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

// A sheet is a list of metrics. Labels are given as name, value, name, value.
type sheet []prometheus.Metric

func (m *sheet) Describe(chan<- *prometheus.Desc) {}

func (m *sheet) Collect(out chan<- prometheus.Metric) {
	for _, metric := range *m {
		out <- metric
	}
}

func describe(name, help string, labels []string) *prometheus.Desc {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	return prometheus.NewDesc("relay_"+name, help, nil, fixed)
}

func (m *sheet) gauge(name, help string, value float64, labels ...string) {
	*m = append(*m, prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value))
}

func (m *sheet) counter(name, help string, value uint64, labels ...string) {
	*m = append(*m, prometheus.MustNewConstMetric(describe(name+"_total", help, labels), prometheus.CounterValue, float64(value)))
}

func (m *sheet) flag(name, help string, on bool, labels ...string) {
	if on {
		m.gauge(name, help, 1, labels...)
	} else {
		m.gauge(name, help, 0, labels...)
	}
}

func metrics(s *Status) *sheet {
	m := new(sheet)
	m.gauge("info", "What this node is.", 1, "node", s.Name, "role", string(s.Role), "version", s.Version)
	m.flag("ready", "Whether it has caught up.", s.Ready)
	m.flag("standing_by", "Whether it is one of two nodes, and not the active one.", s.StandingBy)
	m.flag("reload_failed", "Whether it refused what its files say, and runs by older ones.", s.ReloadFailed != "")
	m.gauge("clock_seconds", "Its wall clock.", float64(s.Now.UnixMicro())/1e6)
	m.counter("signatures_checked", "Signatures that it has checked.", protocol.SignaturesChecked())
	m.gauge("ledgers_refused", "Ledgers that lack what this node saw of them.", float64(len(s.Refuses)))
	m.gauge("peers_of_other_release", "Peers that it cannot link with, for their version.", float64(len(s.OtherRelease)))
	m.counter("log_dropped_lines", "Lines of its log that could not be written.", s.LogDropped)
	m.shortages(s.Shortages)
	switch {
	case s.Ledger != nil:
		m.ledger(s.Ledger)
	case s.Notary != nil:
		m.notary(s.Notary)
	case s.Connector != nil:
		m.connector(s.Connector)
	case s.Wallet != nil:
		m.wallet(s.Wallet)
	case s.Gateway != nil:
		m.gateway(s.Gateway)
	}
	return m
}

const diskFull = "Whether its disk is short of space."

func (m *sheet) ledger(s *ledger.Status) {
	m.flag("ledger_leading", "Whether this replica leads.", s.Leading, "ledger", s.ID)
	m.flag("ledger_replica_demoted", "Whether the ledger has demoted a replica that fell silent.", len(s.Demoted) > 0, "ledger", s.ID)
	m.flag("ledger_replica_missing", "Whether a listed replica that has no vote is away, or behind.", len(s.Missing) > 0, "ledger", s.ID)
	m.flag("ledger_site_has_majority", "Whether one site has a majority of the ledger's votes.", s.MajoritySite != "", "ledger", s.ID)
	m.flag("ledger_old_keys_wait", "Whether keys that are not UUIDv7s wait for a check of what an earlier release left.", s.OldKeys != "", "ledger", s.ID)
	m.flag("ledger_needs_vouch", "Whether the ledger waits for a silent replica, or for a vouch for this one.", s.NeedsVouch, "ledger", s.ID)
	m.flag("ledger_halted", "Whether it has been shown that it has gone back, and has stopped.", s.HaltedBy != "", "ledger", s.ID)
	m.gauge("ledger_members_refused", "Members that say, without proof, that it has gone back.", float64(len(s.Lacks)), "ledger", s.ID)
	m.counter("ledger_floor", "The last cursor that is beyond the horizon.", s.Floor, "ledger", s.ID)
	m.counter("ledger_archived", "The last cursor that has left the replica's own store.", s.Archived, "ledger", s.ID)
	m.flag("ledger_archive_fault", "Whether the replica's archive cannot be written, or read.", s.ArchiveFault != "", "ledger", s.ID)
	m.flag("ledger_floor_waits", "Whether the ledger archives nothing more, since its time was set back.", !s.FloorWaitsUntil.IsZero(), "ledger", s.ID)
	m.flag("ledger_archive_lacks", "Whether there are volumes that the replica's archive has never had.", s.ArchiveLacks, "ledger", s.ID)
	m.counter("ledger_revoked_heads", "Heads that it lacked, signed by a key that was revoked.", s.RevokedHeads, "ledger", s.ID)
	m.gauge("ledger_awaited_connectors", "Connectors that must report before a restored ledger takes new payments.", float64(len(s.Awaited)), "ledger", s.ID)
	m.gauge("ledger_breaks", "Hops that a restore has lost, and that are neither put back nor settled.", float64(s.Breaks), "ledger", s.ID)
	m.gauge("ledger_escrows_in_doubt", "Escrows that stay locked after a restore, until a proof comes or the operator dismisses them.", float64(s.InDoubt), "ledger", s.ID)
	m.gauge("ledger_escrows_stranded", "Escrows whose verdicts are only in a closing that their notaries cannot read.", float64(s.Stranded), "ledger", s.ID)
	m.flag("ledger_conserved", "Whether what was issued is all either available or held.", s.Issued == s.Available+s.Held, "ledger", s.ID)
	m.flag("disk_full", diskFull, s.DiskFull)
	m.counter("ledger_terms", "Elections since genesis.", s.Term, "ledger", s.ID)
	m.counter("ledger_changes", "Changes applied since genesis.", s.Cursor, "ledger", s.ID)
	m.gauge("ledger_escrows", "Escrows held.", float64(s.Escrows), "ledger", s.ID)
	m.gauge("ledger_watchers_behind", "Callers that are still catching up with its changes.", float64(s.Behind), "ledger", s.ID)
	m.gauge("ledger_watchers_lag", "Changes that the last of them lacks.", float64(s.Lag), "ledger", s.ID)
	m.gauge("ledger_issued", "Money issued and not redeemed, in the smallest unit.", float64(s.Issued), "ledger", s.ID)
	m.gauge("ledger_held", "Money in escrow, in the smallest unit.", float64(s.Held), "ledger", s.ID)
}

func (m *sheet) notary(s *notary.Status) {
	m.flag("notary_willing", "Whether it would take another seat.", s.Willing)
	m.flag("notary_archive_trouble", "Whether a closing is not to be had, or cannot be written, moved to the archive, or read for a ledger.", s.Archive != "")
	m.flag("notary_store_damaged", "Whether it has met an old page that it cannot read.", s.Damaged)
	m.flag("disk_full", diskFull, s.DiskFull)
	for _, seat := range s.Seats {
		id := seat.Committee.String()
		m.counter("notary_blocks", "Blocks since the committee's founding.", seat.Height, "committee", id)
		m.gauge("notary_payments", "Payments undecided, or decided a moment ago.", float64(seat.Payments), "committee", id)
		m.flag("notary_payments_locked", "Whether it is wound up, and has payments that it cannot decide.", len(seat.Locked) > 0, "committee", id)
		m.flag("notary_halted", "Whether its log contradicts its disk, so that it decides nothing.", seat.Halted, "committee", id)
		m.gauge("notary_forked_members", "Members that have spoken from another branch of the log.", float64(len(seat.Forked)), "committee", id)
		m.flag("notary_lost_key", "Whether a member's key is revoked, and no successor runs yet.", seat.LostKey, "committee", id)
		m.counter("notary_verdicts", "Verdicts counted.", seat.Executed, "committee", id, "verdict", "execute")
		m.counter("notary_verdicts", "Verdicts counted.", seat.Aborted, "committee", id, "verdict", "abort")
		const dropped = "Answers and questions that it has ignored, since their callers were beyond a limit."
		m.counter("notary_dropped", dropped, seat.DroppedAnswers, "committee", id, "kind", "answer")
		m.counter("notary_dropped", dropped, seat.DroppedQuestions, "committee", id, "kind", "question")
		if !seat.Charter.IsZero() && !seat.Idle {
			m.gauge("notary_charter_seconds", "When the committee's charter runs out, unless it is idle.", float64(seat.Charter.Unix()), "committee", id)
		}
	}
}

func (m *sheet) connector(s *connector.Status) {
	const money = "Its money, in the ledger's smallest unit."
	for _, a := range s.Accounts {
		m.gauge("connector_money", money, float64(a.Free), "ledger", a.Ledger, "state", "free")
		m.gauge("connector_money", money, float64(a.Reserved), "ledger", a.Ledger, "state", "reserved")
		m.gauge("connector_money", money, float64(a.Locked), "ledger", a.Ledger, "state", "locked")
		m.gauge("connector_payments", "Outgoing escrows held.", float64(a.Payments), "ledger", a.Ledger)
	}
	for _, p := range s.Cover {
		m.gauge("connector_hourly_drain", "What payments have lately taken out of an account in an hour, less what they brought in.", float64(p.Hourly), "ledger", p.Ledger)
		if p.Hours != nil {
			m.gauge("connector_hours_left", "How long a draining account will last.", *p.Hours, "ledger", p.Ledger)
		}
	}
	for _, e := range s.Earnings {
		m.counter("connector_forwards", "Payments forwarded.", e.Executed, "from", e.From, "to", e.To, "outcome", "executed")
		m.counter("connector_forwards", "Payments forwarded.", e.Refunded, "from", e.From, "to", e.To, "outcome", "refunded")
		m.gauge("connector_margin", "What it has earned, in the smallest unit of 'from'.", e.Margin.Float(), "from", e.From, "to", e.To)
	}
	for refusal, n := range s.Refusals {
		m.counter("connector_refusals", "Payments refused.", n, "refusal", string(refusal))
	}
	m.gauge("connector_losses", "Payments that it paid out and could not claim, as far as it has found since it started.",
		float64(s.Losses))
}

func (m *sheet) wallet(s *wallet.Status) {
	m.gauge("wallet_sending", "Outgoing payments under way.", float64(s.Sending))
	m.gauge("wallet_offers", "Incoming payments under way.", float64(s.Offers))
	m.gauge("wallet_unheard", "Members that it cannot reach.", float64(len(s.Unheard)))
	m.gauge("wallet_avoiding", "Members that it avoids for having stalled.", float64(len(s.Avoiding)))
	m.gauge("wallet_rows", "Rows that it keeps on its ledger, and in memory.", float64(s.Rows))
	m.gauge("wallet_row_room_bytes", "What its ledger lets it add to those.", float64(s.RowRoom))
	for account, money := range s.OwnMoney {
		m.gauge("wallet_own_money", "What its float or its pool has available, in the smallest unit.", float64(money), "account", account)
	}
	for state, n := range s.Sent {
		m.counter("wallet_sent", "Outgoing payments that have ended.", n, "state", string(state))
	}
	for state, n := range s.Received {
		m.counter("wallet_received", "Incoming payments that have ended.", n, "state", string(state))
	}
	const failures = "Why outgoing payments were not made."
	for code, n := range s.Failures {
		m.counter("wallet_failures", failures, n, "code", code)
	}
	if len(s.Failures) == 0 { // So that an alert has the series from the start.
		m.counter("wallet_failures", failures, 0, "code", "unavailable")
	}
	const tries = "Tries at posting a webhook."
	m.counter("wallet_webhook_tries", tries, s.Webhooks.Delivered, "result", "delivered")
	m.counter("wallet_webhook_tries", tries, s.Webhooks.Failed, "result", "failed")
	m.gauge("wallet_webhook_owed_since_seconds", "When the oldest outcome ended that the endpoint has yet to take, or 0.", float64(max(s.Webhooks.OwedSince.Unix(), 0)))
	b := &s.Bank
	const requests = "Requests to the bank's core."
	m.counter("wallet_bank_requests", requests, b.Answered, "result", "answered")
	m.counter("wallet_bank_requests", requests, b.Failed, "result", "failed")
	m.counter("wallet_bank_breaks", "Payments that the bank's core has as paid, and a restored ledger as failed.", b.Breaks)
	m.gauge("wallet_bank_difference", "How much more the books of the bank's core have in the pool than the ledger has.", float64(b.Difference))
	count, buckets := uint64(0), map[float64]uint64{}
	for i, n := range s.Latency.Counts {
		count += n
		if i < len(s.Latency.Bounds) {
			buckets[s.Latency.Bounds[i]] = count
		}
	}
	latency := describe("wallet_latency_seconds", "From order to receipt.", nil)
	*m = append(*m, prometheus.MustNewConstHistogram(latency, count, s.Latency.Sum, buckets))
}
