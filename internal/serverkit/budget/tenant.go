package budget

import "context"

type tenantKey struct{}

// WithTenant attributes the memory of the work with the returned context to tenant, which is the root ID of a token.
func WithTenant(ctx context.Context, tenant string) context.Context {
	return context.WithValue(ctx, tenantKey{}, tenant)
}

// GetTenant returns the argument of WithTenant, or "".
func GetTenant(ctx context.Context) string {
	tenant, _ := ctx.Value(tenantKey{}).(string)
	return tenant
}
