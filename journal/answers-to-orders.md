# An answer says what the order was seen to change
