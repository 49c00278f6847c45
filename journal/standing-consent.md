# Standing consent, and waiting one's turn
