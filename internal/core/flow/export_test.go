package flow

import "time"

func (l *Link) GetQueueDelay() time.Duration { return l.queueDelays[0] }

// RecordShortage starts the session limit at sessionCount.
func (c *Controller) RecordShortage(sessionCount int) {
	c.shortageCount, c.shortageAt = sessionCount, c.env.Now()
}

// ToleratesForeignQueue reports a running trial.
func (c *Controller) ToleratesForeignQueue() bool { return c.foreignQueue.toleratedDelay > 0 }

func (l *Link) GetSchedulingDelay() time.Duration { return l.getSchedulingDelay() }
