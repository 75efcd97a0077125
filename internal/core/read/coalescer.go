package read

// coalescer shares queries among concurrent callers, with at most one in flight.
// Each caller gets the result of a query that began after its call, so sharing keeps linearizability.
type coalescer[T any] struct {
	query     func(done func(T, error))
	waiting   []func(T, error)
	isRunning bool
}

func (c *coalescer[T]) requestResult(done func(T, error)) {
	c.waiting = append(c.waiting, done)
	c.startQuery()
}

func (c *coalescer[T]) startQuery() {
	if c.isRunning || len(c.waiting) == 0 {
		return
	}
	callbacks := c.waiting
	c.waiting, c.isRunning = nil, true
	c.query(func(result T, err error) {
		for _, done := range callbacks {
			done(result, err)
		}
		c.isRunning = false
		c.startQuery()
	})
}

// failWaiting fails the callers that wait for the next query.
func (c *coalescer[T]) failWaiting(err error) {
	var zero T
	callbacks := c.waiting
	c.waiting = nil
	for _, done := range callbacks {
		done(zero, err)
	}
}
