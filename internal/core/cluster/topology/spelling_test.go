package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondSpellingOfAFailureDomainIsRefused(t *testing.T) {
	for _, names := range [][2]string{{"west", "West"}, {"us-west", "us_west"}, {"us west", "US  West "}, {"Z\u00fcrich", "Zu\u0308rich"}, {"west", "we\u200bst"}} {
		first := Node{Site: "a", Region: names[0]}
		second := Node{Site: "b", Region: names[1]}
		require.ErrorContains(t, CheckSpelling([]Node{first}, []Node{second}), "region ", "%q", names)
		require.ErrorContains(t, CheckSpelling(nil, []Node{{Site: names[0]}, {Site: names[1]}}), "site ", "%q", names)
		require.NoError(t, CheckSpelling([]Node{first, second}, []Node{first, second}), "a cluster that has both stays valid")
	}
	for _, names := range [][2]string{{"west-1", "west-2"}, {"rack-1-11", "rack-11-1"}} {
		require.NoError(t, CheckSpelling(nil, []Node{{Site: names[0]}, {Site: names[1]}}))
	}
}
