package segment

// IsUrgent implements env.UrgentMessage. It is true for the chunks of a takeover's segment until its first commit.
func (a *Append) IsUrgent() bool {
	return a.Key.ID.Version == 1 && a.Watermark == a.Start && len(a.Chunks) > 0
}

// IsUrgent implements env.UrgentMessage.
func (*Fence) IsUrgent() bool { return true }

// IsUrgent implements env.UrgentMessage.
func (*FenceReply) IsUrgent() bool { return true }
