package access

// RestartHeader is an HTTP header with the epoch of the last restart that the caller knows of, or 0, as it is if left out.
// A node takes submissions only if its own is the same. It holds a read to that too, if the header is given.
const RestartHeader = "Tidewater-Restart"
