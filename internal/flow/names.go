package flow

// fewNames is how many names are quicker to look through than to hash.
const fewNames = 4

// names maps names to pointers. Most have only one or two at a time, and those need no map.
type names[V any] struct {
	few  []named[V] // Empty unless more is.
	more map[string]*V
}

type named[V any] struct {
	name  string
	value *V
}

func (n *names[V]) get(name string) *V {
	for i := range n.few {
		if n.few[i].name == name {
			return n.few[i].value
		}
	}
	if len(n.more) == 0 {
		return nil
	}
	return n.more[name]
}

// add is for a name that is absent.
func (n *names[V]) add(name string, value *V) {
	if len(n.more) == 0 && len(n.few) < fewNames {
		n.few = append(n.few, named[V]{name, value})
		return
	}
	if n.more == nil {
		n.more = map[string]*V{}
	}
	for _, f := range n.few {
		n.more[f.name] = f.value
	}
	clear(n.few)
	n.few, n.more[name] = n.few[:0], value
}

func (n *names[V]) remove(name string) {
	for i := range n.few {
		if last := len(n.few) - 1; n.few[i].name == name {
			n.few[i] = n.few[last]
			n.few[last], n.few = named[V]{}, n.few[:last]
			return
		}
	}
	delete(n.more, name)
}

// maxSpares bounds what a queue or a room keeps for names that are yet to come.
const maxSpares = 64

// spares are values that can be used again.
type spares[V any] []*V

func (s *spares[V]) get() *V {
	if len(*s) == 0 {
		return new(V)
	}
	v := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return v
}

func (s *spares[V]) put(v *V) {
	if len(*s) < maxSpares {
		*s = append(*s, v)
	}
}
