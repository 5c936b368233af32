# One memory pool
