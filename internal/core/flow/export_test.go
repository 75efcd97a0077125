package flow

import "time"

func (l *Link) GetQueueDelay() time.Duration { return l.queueDelays[0] }
