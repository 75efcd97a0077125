package bitrate

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var updatesTrace = flag.Bool("update", false, "rewrite testdata/trace.json")

const (
	megabit        = 1_000_000
	frameInterval  = 40 * time.Millisecond
	framesPerGOP   = 50
	keyframeWeight = 8
)

type frame struct {
	byteCount          int64
	writtenAt, ackedAt time.Duration
}

// simulation sends the frames of a 6 Mbit/s encoder over a link with an unbounded queue.
type simulation struct {
	getCapacity func(now time.Duration) float64
	getDelay    func(now time.Duration) time.Duration
	// reactionTime is how often the encoder reads the recommendation. It ignores it if that is 0.
	reactionTime time.Duration
	// maxBacklog, if not 0, blocks writes.
	maxBacklog time.Duration
	seed       uint64

	advisor Advisor
	// blocked waits for maxBacklog. The first sentCount frames of unacked have left, and sentBits of the next.
	blocked, unacked []frame
	sentCount        int
	sentBits         float64
	// Each frame interval has an entry in these.
	ages, blockedTimes []time.Duration
	bitrates, advice   []float64
	// trace has the time, bytes and delay of each ack, then the backlog's bytes and age, and the recommendation.
	trace [][6]int64
}

func (s *simulation) getBacklog(now time.Duration) (byteCount int64, age time.Duration) {
	for _, unacked := range s.unacked {
		byteCount, age = byteCount+unacked.byteCount, max(age, now-unacked.writtenAt)
	}
	return byteCount, age
}

func (s *simulation) run(duration time.Duration) *simulation {
	const step, maxBitrate = 5 * time.Millisecond, 6 * megabit
	random, bitrate, writtenAt := rand.New(rand.NewPCG(s.seed, 0)), float64(maxBitrate), time.Duration(0)
	for now := time.Duration(0); now < duration; now += step {
		if now%frameInterval == 0 {
			backlogBytes, age := s.getBacklog(now)
			advice := float64(s.advisor.RecommendBitrate(backlogBytes, age))
			if s.reactionTime > 0 && now%s.reactionTime == 0 {
				bitrate = maxBitrate
				if advice > 0 {
					bitrate = min(advice, maxBitrate)
				}
			}
			weight := 0.7 + 0.6*random.Float64()
			if now/frameInterval%framesPerGOP == 0 {
				weight *= keyframeWeight
			}
			byteCount := bitrate / 8 * (framesPerGOP * frameInterval).Seconds() * weight / (framesPerGOP - 1 + keyframeWeight)
			s.blocked = append(s.blocked, frame{byteCount: int64(byteCount)})
			s.ages, s.blockedTimes = append(s.ages, age), append(s.blockedTimes, now-writtenAt)
			s.bitrates, s.advice = append(s.bitrates, bitrate), append(s.advice, advice)
		}
		for len(s.blocked) > 0 && !s.isFull(now) {
			s.blocked[0].writtenAt, writtenAt = now, now
			s.unacked, s.blocked = append(s.unacked, s.blocked[0]), s.blocked[1:]
		}
		s.sendBits(now, s.getCapacity(now)*step.Seconds())
		s.deliverAcks(now)
	}
	return s
}

func (s *simulation) isFull(now time.Duration) bool {
	backlogBytes, age := s.getBacklog(now)
	return s.maxBacklog > 0 && s.advisor.IsBacklogFull(backlogBytes, age, s.maxBacklog)
}

func (s *simulation) sendBits(now time.Duration, bitCount float64) {
	for s.sentBits += bitCount; s.sentCount < len(s.unacked); s.sentCount++ {
		next := &s.unacked[s.sentCount]
		if s.sentBits < 8*float64(next.byteCount) {
			return
		}
		s.sentBits, next.ackedAt = s.sentBits-8*float64(next.byteCount), now+s.getDelay(now)
	}
	s.sentBits = 0
}

func (s *simulation) deliverAcks(now time.Duration) {
	_, delay := s.getBacklog(now)
	var byteCount int64
	for ; s.sentCount > 0 && s.unacked[0].ackedAt <= now; s.sentCount-- {
		byteCount, s.unacked = byteCount+s.unacked[0].byteCount, s.unacked[1:]
	}
	if byteCount > 0 {
		s.advisor.RecordAck(now, byteCount, delay)
		backlogBytes, age := s.getBacklog(now)
		s.trace = append(s.trace, [6]int64{now.Milliseconds(), byteCount, delay.Milliseconds(), backlogBytes, age.Milliseconds(), s.advisor.RecommendBitrate(backlogBytes, age)})
	}
}

// selectSeconds returns the entries from startSecond to endSecond.
func selectSeconds[T any](entries []T, startSecond, endSecond int) []T {
	const framesPerSecond = int(time.Second / frameInterval)
	return entries[startSecond*framesPerSecond : endSecond*framesPerSecond]
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// changeCapacity returns a link that has changed Mbit/s from startSecond to endSecond, and otherwise usual.
func changeCapacity(usual, changed float64, startSecond, endSecond time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if now >= startSecond*time.Second && now < endSecond*time.Second {
			return changed * megabit
		}
		return usual * megabit
	}
}

func keepDelay(delay time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return delay }
}

func TestFollowingEncoderCatchesUpAndUsesTheUplink(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 600 * time.Millisecond} {
		for _, reactionTime := range []time.Duration{200 * time.Millisecond, time.Second, 2 * time.Second} {
			for seed := range uint64(3) {
				t.Run(fmt.Sprintf("delay=%v,reaction_time=%v,seed=%d", delay, reactionTime, seed), func(t *testing.T) {
					s := (&simulation{getCapacity: changeCapacity(20, 4, 20, 200), getDelay: keepDelay(delay), reactionTime: reactionTime, seed: seed}).run(280 * time.Second)
					maxAge, meanBitrate := slices.Max(selectSeconds(s.ages, 35, 260)), computeMean(selectSeconds(s.bitrates, 40, 200))
					t.Logf("peak_age=%v, later_age=%v, mean_bitrate=%.0f", slices.Max(s.ages), maxAge, meanBitrate)
					require.Less(t, maxAge, 2*time.Second)
					require.Greater(t, meanBitrate, 0.8*4*megabit)
					require.Zero(t, slices.Max(selectSeconds(s.advice, 270, 280)), "the limit outlasts the slow link")
				})
			}
		}
	}
}

func TestSufficientUplinkHasNoRecommendation(t *testing.T) {
	for _, getDelay := range []func(time.Duration) time.Duration{keepDelay(20 * time.Millisecond), keepDelay(time.Second)} {
		s := (&simulation{getCapacity: changeCapacity(7.5, 0, 0, 0), getDelay: getDelay, reactionTime: time.Second}).run(3 * time.Minute)
		require.Zero(t, slices.Max(s.advice))
	}
}

func TestLongerRouteLimitsTheBitrateOnlyALittleAndForAWhile(t *testing.T) {
	for _, addedDelay := range []time.Duration{400 * time.Millisecond, 900 * time.Millisecond} {
		getDelay := func(now time.Duration) time.Duration { return 50*time.Millisecond + min(now/time.Minute, 1)*addedDelay }
		s := (&simulation{getCapacity: changeCapacity(7.5, 0, 0, 0), getDelay: getDelay, reactionTime: time.Second}).run(5 * time.Minute)
		t.Logf("added_delay=%v, least_bitrate=%.0f", addedDelay, slices.Min(s.bitrates))
		require.Greater(t, slices.Min(s.bitrates), 4.5*megabit)
		require.EqualValues(t, 6*megabit, slices.Min(selectSeconds(s.bitrates, 150, 300)))
	}
}

func TestOutageDoesNotCountAsASlowLink(t *testing.T) {
	s := (&simulation{getCapacity: changeCapacity(7.5, 0, 20, 40), getDelay: keepDelay(100 * time.Millisecond), reactionTime: time.Second}).run(90 * time.Second)
	require.InDelta(t, 1.5*megabit, slices.Min(s.bitrates), 0.4*megabit)
	require.Less(t, slices.Max(selectSeconds(s.ages, 55, 90)), time.Second, "without advice that takes 80 s")
	require.Greater(t, slices.Min(selectSeconds(s.bitrates, 60, 90)), 5.5*megabit)
}

func TestRecommendationFollowsAVerySlowLink(t *testing.T) {
	s := (&simulation{getCapacity: changeCapacity(20, 0.5, 10, 300), getDelay: keepDelay(100 * time.Millisecond), reactionTime: time.Second}).run(300 * time.Second)
	require.Less(t, slices.Max(selectSeconds(s.ages, 120, 300)), 2*time.Second)
	require.Greater(t, computeMean(selectSeconds(s.bitrates, 120, 300)), 0.35*megabit)
}

func TestMaxBacklogPacesAnEncoderThatIgnoresTheRecommendation(t *testing.T) {
	s := (&simulation{getCapacity: changeCapacity(20, 4, 10, 120), getDelay: keepDelay(100 * time.Millisecond), maxBacklog: 2 * time.Second}).run(120 * time.Second)
	t.Logf("age=%v, blocked_time=%v", slices.Max(selectSeconds(s.ages, 30, 120)), slices.Max(selectSeconds(s.blockedTimes, 30, 120)))
	require.Less(t, slices.Max(selectSeconds(s.blockedTimes, 0, 10)), 2*frameInterval)
	require.Less(t, slices.Max(selectSeconds(s.ages, 30, 120)), 2700*time.Millisecond)
	require.Less(t, slices.Max(selectSeconds(s.blockedTimes, 30, 120)), 1500*time.Millisecond)
	require.InEpsilon(t, 4*megabit, s.advisor.GetAckRate(), 0.1, "the uplink is idle")
}

func TestTraceOfTheTypeScriptPortIsCurrent(t *testing.T) {
	getCapacity := func(now time.Duration) float64 {
		return min(changeCapacity(20, 4, 2, 12)(now), changeCapacity(20, 0, 36, 39)(now))
	}
	s := (&simulation{getCapacity: getCapacity, getDelay: func(now time.Duration) time.Duration { return 200*time.Millisecond - now%(200*time.Millisecond) }, reactionTime: time.Second}).run(90 * time.Second)
	trace, err := json.Marshal(s.trace)
	require.NoError(t, err)
	if *updatesTrace {
		require.NoError(t, os.WriteFile("testdata/trace.json", trace, 0o600))
	}
	stored, err := os.ReadFile("testdata/trace.json")
	require.NoError(t, err)
	var storedTrace [][6]int64
	require.NoError(t, json.Unmarshal(stored, &storedTrace))
	require.Len(t, storedTrace, len(s.trace), "run the test with -update, and change the port")
	for index, ack := range s.trace {
		require.InDeltaSlice(t, storedTrace[index][:], ack[:], 100, "run the test with -update, and change the port")
	}
}
