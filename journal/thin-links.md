# Thin links and slow receipts: ask before sending again

**Current.**
