package lease

// A takeover waits for these messages in turn. They implement env.UrgentMessage.

func (r *prepareRequest) IsUrgent() bool { return r.Register.Position == recordPosition }
func (r *acceptRequest) IsUrgent() bool  { return r.Register.Position == recordPosition }
func (*roundReply) IsUrgent() bool       { return true }
