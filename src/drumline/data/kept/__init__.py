"""Rows that outlive their job: `Dataset.keep` and `dl.kept`. See journal/kept-rows.md."""
