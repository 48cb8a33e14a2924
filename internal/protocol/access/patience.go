package access

import "time"

// PatientHeader is an HTTP header. With any value, it lets a Settle stream say less often that the node is busy, while that is
// slow: after as long as the request has taken so far, or half as long as one that ended in the last two seconds.
const PatientHeader = "Tidewater-Patient"

// BusyInterval is how often a stream says that the node is still at work on a request. For a patient caller it is
// LongestBusyInterval at most.
const BusyInterval, LongestBusyInterval = 100 * time.Millisecond, time.Second
