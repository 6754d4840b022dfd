# Meshes
