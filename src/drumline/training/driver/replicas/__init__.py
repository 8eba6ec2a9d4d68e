"""Replicas of a running gang's teams, which replace a slow machine or stand by."""
