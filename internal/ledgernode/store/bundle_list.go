package store

import "slices"

// Nothing in the log says which bundles there should be, and the scrub takes hours to come to a height. So an archive keeps a
// list of them. It marks the heights of one that has gone as unsigned, and so is not healthy until a repair has read each.

func (s *Store) noteBundle(height uint64) {
	if s.options.Archive {
		s.bundled.add(heightsOfBundle(height))
	}
}

// openBundles is for an archive. Its repaired blocks may be the only copy of what its bucket has lost, so none is pruned here: see
// DropRepaired.
func (s *Store) openBundles() error {
	present, err := s.prepare(repairedFolder)
	if err != nil {
		return err
	} else if err := s.loadList(&s.bundled); err != nil && !isLost(err) {
		return err
	}
	for _, noted := range s.bundled.gaps {
		for first := noted.First; first <= noted.Last; first += bundleHeights {
			if _, found := slices.BinarySearch(present, first); !found {
				s.doubt(heightsOfBundle(first))
				s.bundled.remove(heightsOfBundle(first))
			}
		}
	}
	for _, first := range present {
		s.noteBundle(first)
	}
	if !s.bundled.unsaved {
		return nil
	} else if err := s.saveList(&s.unsigned); err != nil { // It goes first, so that a crash can't lose the doubt.
		return err
	}
	return s.saveList(&s.bundled)
}
