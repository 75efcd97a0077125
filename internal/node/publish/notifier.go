package publish

import "time"

// blockedObserverDelay is the duration of an observer call after which its socket is taken to be
// full. A write that does not block takes microseconds.
const blockedObserverDelay = 5 * time.Millisecond

// notifier calls the observers of all connections on one goroutine, so a commit that acks many
// streams costs one wake-up. If an observer blocks, the next notification or tick starts another
// goroutine for the rest. The queue holds each connection at most once.
type notifier struct {
	queue []*Connection
	// workerID identifies the only goroutine that may take from the queue.
	workerID int
	// progressAt is when that goroutine was started or began its last call; zero if it has exited.
	progressAt time.Time
}

// scheduleNotification requires the mutex.
func (s *Service) scheduleNotification(c *Connection) {
	n := &s.notifier
	if c.observe == nil {
		return
	}
	if !c.isNotificationDue && !c.isObserving {
		n.queue = append(n.queue, c)
	}
	c.isNotificationDue = true
	s.startNotifications()
}

// startNotifications starts a goroutine for the queue if none makes progress. It requires the mutex.
func (s *Service) startNotifications() {
	n := &s.notifier
	if now := time.Now(); len(n.queue) > 0 && now.Sub(n.progressAt) > blockedObserverDelay {
		n.workerID++
		n.progressAt = now
		workerID := n.workerID
		s.workers.Go(func() { s.runNotifications(workerID) })
	}
}

func (s *Service) runNotifications(workerID int) {
	n := &s.notifier
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for n.workerID == workerID {
		if len(n.queue) == 0 {
			n.progressAt = time.Time{}
			return
		}
		c := n.queue[0]
		n.queue[0], n.queue, n.progressAt = nil, n.queue[1:], time.Now()
		s.callObserver(c)
	}
}

// callObserver requires the mutex, and releases it during the call.
func (s *Service) callObserver(c *Connection) {
	status := c.status
	c.isNotificationDue, c.isObserving, c.notifiedAt = false, true, s.now
	s.mutex.Unlock()
	c.observe(status)
	s.mutex.Lock()
	c.isObserving = false
	if status.IsClosed {
		c.unregister()
	} else if c.isNotificationDue {
		c.isNotificationDue = false
		s.scheduleNotification(c)
	}
}
