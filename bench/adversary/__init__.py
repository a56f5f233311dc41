"""A seeded search for what one vehicle can do to a scene. See docs/laboratory.md."""
