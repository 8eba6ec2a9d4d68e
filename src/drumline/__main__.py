from drumline.cli import main

main()
