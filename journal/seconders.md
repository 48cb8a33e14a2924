# Seconders
