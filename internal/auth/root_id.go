package auth

// GetRootID returns the ID of the token from which this one was derived first, or else its own. The budgets of a node are shared by it.
func (c Claims) GetRootID() string {
	if len(c.ParentIDs) > 0 {
		return c.ParentIDs[0]
	}
	return c.ID
}
