# Bulk work only by credit
