package spool

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"

	"github.com/covey-live/baton/protocol"
)

// calendarContent is stored as JSON. It lets a later process undo the steps of the calendar.
type calendarContent struct {
	BootID  string         `json:"boot_id"`
	Offsets []storedOffset `json:"offsets"`
	CRC     uint32         `json:"crc"`
}

// storedOffset is the calendar minus the uptime, for the records from Start on.
type storedOffset struct {
	Start        Position `json:"start"`
	Milliseconds int64    `json:"milliseconds"`
}

func (c calendarContent) computeCRC() uint32 {
	return protocol.ComputeCRC(fmt.Appendln(nil, c.BootID, c.Offsets))
}

// exportOffsets omits those that apply only to records before acked.
func (c *calendar) exportOffsets(acked Position) (content calendarContent) {
	bootID, origin := c.clock.GetOrigin()
	for _, offset := range c.offsets[c.findOffset(acked):] {
		content.Offsets = append(content.Offsets, storedOffset{offset.start, offset.milliseconds - origin})
	}
	content.BootID = bootID
	content.CRC = content.computeCRC()
	return content
}

// importOffsets requires a new calendar. After a reboot, it takes the last stored calendar for the current one.
func (c *calendar) importOffsets(content calendarContent) {
	if len(content.Offsets) == 0 || content.CRC != content.computeCRC() {
		return
	}
	bootID, shift := c.clock.GetOrigin()
	if bootID == "" || bootID != content.BootID {
		shift = c.offsets[0].milliseconds - content.Offsets[len(content.Offsets)-1].Milliseconds
	}
	c.offsets = nil
	for _, stored := range content.Offsets {
		c.offsets = append(c.offsets, calendarOffset{stored.Start, stored.Milliseconds + shift})
	}
	c.offsets[0].start = 0
}

// loadCalendar ignores a file that is missing or corrupt, and the records then have their calendar times.
func (s *Spool) loadCalendar() {
	encoded, _ := s.files.readFile(s.getPath(calendarFileName))
	var content calendarContent
	if json.Unmarshal(encoded, &content) == nil {
		s.calendar.importOffsets(content)
	}
}

// saveCalendar precedes the first record with a new offset. Its failure costs no chunk, so it only removes the outdated file.
func (s *Spool) saveCalendar(content calendarContent) {
	path := s.getPath(calendarFileName)
	encoded, _ := json.Marshal(content) // It has only strings and integers.
	file, err := s.files.Open(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err == nil {
		err = s.files.Write(file, encoded, 0)
		if len(content.Offsets) > 1 { // A single offset has no effect after a reboot.
			err = cmp.Or(err, s.files.Sync(file), s.files.syncDirectory(s.directory))
		}
		err = cmp.Or(err, file.Close())
	}
	if err != nil {
		_ = s.files.removeIfPresent(path)
	}
}
