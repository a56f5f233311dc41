"""A seeded search for what one vehicle can do to a scene. docs/adversary.md is its manual."""
