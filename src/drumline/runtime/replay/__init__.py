"""What a job has begun and ended, so that a later attempt does not do it again."""
