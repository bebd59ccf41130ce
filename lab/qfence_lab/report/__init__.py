"""Renders report.html, a self-contained page without scripts."""
