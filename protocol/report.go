package protocol

import "time"

const (
	typeReport frameType = 20

	// ReportInterval is the time between two Reports of an attempt.
	ReportInterval = time.Second
	// These limit a Report. MaxWriteTimes also limits a Hello.
	MaxWriteTimes, MaxReportedPaths, MaxInterfaceNameBytes = 8, 16, 64
	// MaxAgeMilliseconds, the limit of a WriteTime, is ten years.
	MaxAgeMilliseconds = 10 * 365 * 24 * 3600 * 1000
)

// Report tells the owner about the encoder's uplink. It is optional, and needs SubprotocolV2.
type Report struct {
	Uplink
	// AckedOffset is the base of WriteTimes.
	AckedOffset Offset      `json:"acked_offset"`
	WriteTimes  []WriteTime `json:"write_times,omitempty"`
	// ClockMilliseconds is as in Hello. It also shows for how long the Report was in transit.
	ClockMilliseconds uint64 `json:"clock_ms,omitempty"`
	// IsIdle says that the input has stopped at AckedOffset, which interrupts the broadcast.
	IsIdle bool `json:"idle,omitempty"`
	// IsInputDelayed is ignored since release 4.
	IsInputDelayed bool `json:"input_delayed,omitempty"`
}

func (*Report) getType() frameType { return typeReport }

// Uplink is an encoder's own view of its progress.
type Uplink struct {
	// BacklogBytes are written and not acked. The oldest of them has the age BacklogMilliseconds.
	BacklogBytes        uint64       `json:"backlog_bytes" cbor:"1,keyasint"`
	BacklogMilliseconds uint64       `json:"backlog_ms" cbor:"2,keyasint"`
	Paths               []UplinkPath `json:"paths" cbor:"3,keyasint"`
}

// UplinkPath describes one network interface of an encoder.
type UplinkPath struct {
	// Interface is empty for the system's route.
	Interface string `json:"interface" cbor:"1,keyasint"`
	// ConnectionCount is 0 while the path is down.
	ConnectionCount       uint32 `json:"connections" cbor:"2,keyasint"`
	RoundTripMilliseconds uint32 `json:"round_trip_ms" cbor:"3,keyasint"`
	BitsPerSecond         uint64 `json:"bits_per_second" cbor:"4,keyasint"`
	IsQUIC                bool   `json:"quic,omitempty" cbor:"5,keyasint,omitempty"`
}

// WriteTime dates an unacked chunk without reference to the encoder's calendar.
type WriteTime struct {
	// Distance is the chunk's offset minus the acked offset, or minus the start of a new session.
	Distance        Offset `json:"distance"`
	AgeMilliseconds uint64 `json:"age_ms"`
	// FollowsPause is ignored since release 4.
	FollowsPause bool `json:"pause,omitempty"`
}

// ValidateWriteTimes returns an *Error if times exceeds a limit.
func ValidateWriteTimes(times []WriteTime) error {
	if len(times) > MaxWriteTimes {
		return Errorf(CodeBadRequest, "write_times has %d entries, expected at most %d", len(times), MaxWriteTimes)
	}
	for _, written := range times {
		if written.AgeMilliseconds > MaxAgeMilliseconds {
			return Errorf(CodeBadRequest, "age_ms=%d exceeds ten years", written.AgeMilliseconds)
		}
	}
	return nil
}

// Validate returns an *Error if the report exceeds a limit.
func (r *Report) Validate() error {
	if len(r.Paths) > MaxReportedPaths {
		return Errorf(CodeBadRequest, "Report has %d paths, expected at most %d", len(r.Paths), MaxReportedPaths)
	}
	for _, path := range r.Paths {
		if len(path.Interface) > MaxInterfaceNameBytes {
			return Errorf(CodeBadRequest, "Report has an interface name of %d bytes, expected at most %d", len(path.Interface), MaxInterfaceNameBytes)
		}
	}
	return ValidateWriteTimes(r.WriteTimes)
}
