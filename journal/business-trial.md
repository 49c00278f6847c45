# A trial of the bank, the back office and the payroll

It found bugs 1520 to 1532.
