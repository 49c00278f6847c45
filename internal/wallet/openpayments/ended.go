package openpayments

// maxEnded is far more than can be counted while one answer is on its way from the core to the store.
const maxEnded = 1 << 16

// ended holds the latest offers whose ends have been counted. Only counting frees an offer's room in
// its bill, so an answer that comes later must take none. It is used in the store's turns.
type ended struct{ newer, older map[string]bool }

func (e *ended) add(id string) {
	if e.newer == nil || len(e.newer) == maxEnded {
		e.newer, e.older = map[string]bool{}, e.newer
	}
	e.newer[id] = true
}

func (e *ended) has(id string) bool { return e.newer[id] || e.older[id] }
