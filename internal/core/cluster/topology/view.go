package topology

// View holds the latest map that a node knows. It is not safe for concurrent use.
type View struct {
	current   *Map
	observers []func(*Map)
}

// NewView returns a view that starts at initial.
func NewView(initial *Map) *View { return &View{current: initial} }

// Map returns the latest map.
func (v *View) Map() *Map { return v.current }

// OnChange registers observer for every later map.
func (v *View) OnChange(observer func(*Map)) { v.observers = append(v.observers, observer) }

// SetMap replaces the map and notifies the observers.
func (v *View) SetMap(next *Map) {
	v.current = next
	for _, observer := range v.observers {
		observer(next)
	}
}
