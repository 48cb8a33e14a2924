# Slow votes
