# A review of the restart's core

A model-run review, by a reader who wrote none of it.
