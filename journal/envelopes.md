# Envelopes
