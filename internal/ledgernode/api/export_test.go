package api

import "time"

// Comparisons returns how often a watch has been compared with a leaf.
func (s *Server) Comparisons() int {
	s.waiting.mutex.Lock()
	defer s.waiting.mutex.Unlock()
	return s.waiting.comparisons
}

// Jam keeps the server from delivering any block until it is freed.
func (s *Server) Jam() (free func()) {
	s.waiting.mutex.Lock()
	return s.waiting.mutex.Unlock
}

// Prolong has the delivery that is under way, if any, seem to have begun an hour ago.
func (s *Server) Prolong() {
	if since := s.deliveringSince.Load(); since != nil {
		s.deliveringSince.CompareAndSwap(since, new(since.Add(-time.Hour)))
	}
}

// Streaming returns the members that the connections with a stream open have proved.
func (s *Server) Streaming() (members []uint64) {
	s.streams.mutex.Lock()
	defer s.streams.mutex.Unlock()
	for _, own := range s.streams.holders {
		for _, each := range own.claims {
			if by := each.connection.party(); by.proved {
				members = append(members, by.member)
			}
		}
	}
	return members
}
