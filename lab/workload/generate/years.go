package generate

import "example.com/relay/lab/workload"

// years compares the last sixth of a run with the third, by when every ledger has been forgetting for several horizons.
func years(w *world, c corridors) {
	y := &workload.Years{HorizonMS: max(w.at(120), 1000), EarlyMS: [2]millis{w.at(600), w.at(900)}, LateMS: [2]millis{w.at(1500), w.end()}, MaxRatio: 1.1}
	w.traffic(c, 1, kind{})
	for i := range w.payments {
		if p := &w.payments[i]; y.EarlyMS[0] <= p.StartMS && p.StartMS < y.EarlyMS[1] {
			p.Class = workload.Early
		} else if p.StartMS >= y.LateMS[0] {
			p.Class = workload.Late
		}
	}
	w.traffic(c, 0.005, kind{class: "declined", act: always(workload.Decline, 0)})
	w.Years = y
	w.fund(usualHeadroom)
	w.paid("declined").never()
	for _, class := range []string{"honest", workload.Early, workload.Late} {
		w.paid(class).atLeast("99.9")
	}
	w.paid(workload.Late).within(1000).atLeast("99")
}
