package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitForAnEndTimeCountsFromThatTime(t *testing.T) {
	for age, expected := range map[time.Duration]time.Duration{-time.Hour: 0, -time.Second: 3 * time.Second, time.Second: 2 * time.Second, 3 * time.Second: 0} {
		timeout, isDue := getEndTimeTimeout(age)
		require.Equal(t, expected, timeout, "age=%v", age)
		require.Equal(t, age != -time.Hour, isDue, "age=%v", age)
	}
}
