package access

// RestartHeader is an HTTP header with the epoch of the last restart that the caller knows of, or 0. If it is given, a node
// takes submissions only if its own is the same.
const RestartHeader = "Tidewater-Restart"
